# A redelivery whose handler failed counted as a restoration

**Found by** a model-run tester, on real processes.

**Symptom.** A consequence gets 409, and the removal is reverted. The topic delivers the message again, and the handler fails with 422. An unsigned `missing_consequence` row closed.
A signed one opened as `restored`, so the operator reversed the credit that they had sent. Both balances ended at 0 instead of 99.

**Cause.** `MissingConsequences` took each first record of a consequence as a delivery, whatever its outcome.

**Fix.** A command that fails in its first step is no delivery, since that step records only its reads. The rows, the cache's version and the expiry share this filter.
So the removal of such a command gives no row either: it had written nothing, and its consumer had got the failure.

**Cost.** None. No format changes.

**Test.** `MissedBookingTest.failedRedeliveryLeavesTheRowOfAMissingConsequenceUnchanged`.

## What is left

These follow from the code, and have no test.

- A command that fails after a call still counts as delivered. It keeps its committed steps, and its first record does not say how it ends.
- The filter reads the first run's outcome, so it misses a replay that changes that outcome.
