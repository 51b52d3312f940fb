# An omitted read before two writes reverses the write races of other requests

Found by a model-written test, without faults. It is a regression since `3b0d6be5`, which [the fix for one write](omitted-read-suspends-write-order.md) does not cover.

**Steps.** Two racing children set a field after a read that the resubmission omits. No request omits a write. Ten unrelated orders, each with two racing writes, end as `reserved` instead of `confirmed`. They are listed as `reordered_write`.

**Cause**, from reading the code. The first write waits 2 s for the omitted read. The second waits for the first, and times out too. It lacks its previous write, so `RerunGuard.awaitsPreviousWrite` causes `orderBackoffEndMillis` to be set for the whole shard.

**Fix.** In a tree with ordered reads, a timeout suspends the waits for writes only if the waits for reads were already suspended when the step began to wait.

**Cost.** A shard can wait 2 s once more before it suspends all waits. The two writes that time out can still run in either order, and are listed.

**Test.** `RacingAccessResubmissionTest.ordersRacingWritesAfterTwoWritesHaveWaitedForAnOmittedRead`.
