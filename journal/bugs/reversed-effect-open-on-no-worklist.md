# A reversed payout was open on no worklist after a second resubmission

**Found by** a model-written test of the fixes.

**Symptom.** A payout is reversed and signed off. Its order is restored, undone by a second repair, and restored again. Neither worklist has an open row, and the seller is unpaid.

**Cause.** The first worklist left the reopening to the second, which reopened a row only if it had a sign-off of its own.

**Fix.** `WorklistView` also gets the sign-offs of the later repairs that list its effects. It leaves the reopening to one of them only if that has a sign-off before the repetition.

**Cost.** Each call on a worklist reads those sign-offs.

**Test.** `UndoneWithheldEffectTest.repetitionReopensOnlyTheRowThatWasSignedOff`, with three repairs.
