# A revert's `exposed` ignored a crash

**Found by** a model-run tester, on real processes.

**Symptom.** 100 queries saw a wrongly removed value, and their shard was killed. The revert's list had none of them, and claimed to be complete.

**Cause.** The scan got the closure without its restored requests. A revert's is then empty, so no crash, and no discarded attempt, fell into its period.

**Fix.** The scan gets the whole closure.

**Cost.** A crash between the oldest restored request and its removal flags the list too.

**Test.** `ListCompletenessTest.exposedQueriesOfARevertAreIncompleteAfterACrash`.
