# The wait for an omitted write made a child read too early

Found by the model-written report `resubmit2`. The fix for [races of two writes](resubmitted-request-races-with-child.md) had caused it.

**Symptom.** A resubmitted order set its status 2 s late. Its child, with a delay of 1 s, read the old status and shipped nothing. No list showed that.

**Cause.** The step waited for a write that only the forged value had caused, although that write's call had already returned.

**Fix.** A write waits only for one that can race with it: see [the rule for program order](order-wait-ignores-program-order.md).

**Cost.** The message `Footprint` lists the parallel calls.

**Tests.** `ResubmissionTest.doesNotWaitForAWriteThatAnEarlierCallOfTheSameRequestOmits`. `repeatsTheOutcomeOfARaceBetweenParallelCalls` shows that parallel calls still wait.
