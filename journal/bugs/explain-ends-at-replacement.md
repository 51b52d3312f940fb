# `explain` ended at the replacement of an aborted child

**Found by** a model tester, on real processes.

**Symptom.** A cutover aborted a tainted child that slept. The chain of its replacement, and of that one's descendants, ended with the reason `sent` and no next request, so it never reached the marked request.

**Cause.** A replacement has the parent of the aborted child. `ReplayExplainer` followed that parent, which has no link if only the child has read a forged value.

**Fix.** If the repair does not change the parent, the chain continues at the aborted child, which the replacement's binding names.

**Test.** `ReplayExplanationTest.followsAReplacementToTheAbortedChild`.
