# `explain` ended at the replacement of an aborted child

**Found by** a model tester, on real processes.

**Symptom.** A cutover aborted a tainted child that slept. The chain of its replacement, and of that one's descendants, ended with the reason `sent` and no next request, so it never reached the marked request.

**Cause.** A replacement has the parent of the aborted child. `ReplayExplainer` followed that parent, which has no link if only the child has read a forged value.

**Fix.** If the repair does not change the parent, the chain continues at the aborted child, which the replacement's binding names.

**Test.** `ReplayExplanationTest.followsAReplacementToTheAbortedChild`.

## What is left

A model tester found this on real processes. A removal aborts a sleeping child, and a resubmit runs its replacement. The resubmit's chain reaches the aborted child, gives it the reason `sent`, and ends there, since its parent is untainted.
By reading, `ReplayExplainer.createLink` chooses `sent` for any child without a difference, instead of continuing in the removal's chain. No fix was attempted.

`ReplayExplanationTest.followsAReplacementOfAResubmitToTheMarkedRequest` is expected to fail.
