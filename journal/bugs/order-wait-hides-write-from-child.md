# The wait for an omitted write made a child read too early

Found by the model-written report `resubmit2`. The fix for [races of two writes](resubmitted-request-races-with-child.md) had caused it.

**Symptom.** A resubmitted order set its status 2 s late. Its child, with a delay of 1 s, read the old status and shipped nothing. No list showed that.

**Cause.** The step waited for a write that only the forged value had caused, although that write's call had already returned.

**Fix.** A write waits only for one that can race with it: that of another request of the tree, or of another call if its request made parallel calls. The remaining waits belong to the open part of that bug.

**Cost.** The message `Footprint` gains `hasParallelCalls`.

**Tests.** `ResubmissionTest.doesNotWaitForAWriteThatAnEarlierCallOfTheSameRequestOmits`. `repeatsTheOutcomeOfARaceBetweenParallelCalls` shows that parallel calls still wait.
