# After 48 hours, a resubmission listed an effect that an aborted run had executed

**Found by** a model, in a review of `listed-effect-executed-later.md`.

**Symptom.** A child of a command's new run is undone, and resubmitted days later. The worklist asks for a payout that the first run has executed.

**Cause.** The store deleted the effects of all commands 48 hours after their first run.

**Fix.** Before that deletion, the shard asks its group whether the first run is undone. If so, the entries stay, and are checked daily until that closure has expired.
An emit whose command's entries may be gone is a `changed_effect`, never a `new_effect`.

**Cost.** After a cluster's first repair, one batched lookup for each expiring command that has effects. Undone commands keep two store entries per effect for the retention.

**Test.** `RepeatedEffectsTest.resubmittedChildOfANewRunRecognizesTheEffectOfTheAbortedRunDaysLater`.
