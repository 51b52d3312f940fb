# `marked-children` has no root for a child that a replay has added

**Found by** a model-written test of the [confirmation for marked children](range-marked-honest-timer.md).

**Symptom.** `root_request_id` is null for new, held and released children. The confirmation is still required, and excluding the root works once it is found through the parents.

**Cause.** Only step records have an `Ancestry`. `AddedChild` and `GroupHistory.visitNewChildren` describe such a child from a revision or a release, which has none.

**Fix.** The combining node follows the parents across the log groups, in batches (`RootSearch`). A root in each revision would have left the data of earlier releases without one.

**Cost.** One lookup for each generation without an ancestry, up to 1,000. The root stays null if such an ancestor has expired.

**Test.** `MarkedChildrenTest.childThatAnEarlierReplayAddedIsListedByItsRoot`.
