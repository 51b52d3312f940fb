# `marked-children` has no root for a child that a replay has added

**Open. Found by** a model-written test of the [confirmation for marked children](range-marked-honest-timer.md).

**Symptom.** `root_request_id` is null for new, held and released children. The confirmation is still required, and excluding the root works once it is found through the parents.

**Cause.** Only step records have an `Ancestry`. `AddedChild` and `GroupHistory.visitNewChildren` describe such a child from a revision or a release, which has none.

**Fix.** None was tried, for lack of time. Either the revision records the root, or the list follows the parents across the log groups.

**Test.** `MarkedChildrenTest.childThatAnEarlierReplayAddedIsListedByItsRoot` is expected to fail.
