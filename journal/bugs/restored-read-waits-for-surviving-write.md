# A restored child waited for its parent's surviving add

Found by the model-written report `resubmit6`, on real processes. It was a regression of [the ordering of reads](resubmitted-read-races-with-write.md).

**Symptom.** A second repair undid only children that checked a counter to which their parents had added. Each but the last was listed as `reordered_write`.

**Cause.** The read inherited its wait for the parent's add. A shard knows only the last restored add of a field, and the steps of the current run.

**Fix.** If a descendant is resubmitted alone, the races of its reads keep only the predecessors of its own subtree (`TreeWrites.Order.restrictToRequests`).

**Cost.** `OrderedWrite` gains `requestSite` in schema version 7.

**Test.** `RecurringJobResubmissionTest.doesNotWaitForARacingAddOfAParentThatSurvives`.
