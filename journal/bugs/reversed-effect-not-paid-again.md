# A reversed payout was not paid again when its order was restored

**Found by** a model-written test of the runbook.

**Symptom.** A person reverses an `irreversible` payout and signs it off. The resubmission restores the order, whose emit is `unchanged_effect`. No worklist is open, and the seller has a sale without a payout.

**Cause.** `EffectRule` takes an effect on a worklist as still in effect, and the worklist did not show that a restored request relies on it.

**Fix.** Such a row is `repeated`. If all its sign-offs precede the step that has repeated it, it is open again (`WorklistView`). The runbook says to resubmit before reversing.

**Cost.** Each computation of a worklist reads the `unchanged_effect` records of all repairs, and the steps before them. A row that was signed off without a reversal needs a second sign-off.

**Left open.** `RetainedWorklists` does not keep these records, since a resubmission can have millions. Past the retention, the row loses its flag, and its earlier sign-off counts again.

**Test.** `UndoneWithheldEffectTest.repetitionReopensAnEffectThatWasSignedOffBefore`.
