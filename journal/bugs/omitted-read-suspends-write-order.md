# One omitted read reversed the write races of other requests

Found by the model-written report `resubmit6`, on real processes. It was a regression of [the ordering of reads](resubmitted-read-races-with-write.md).

**Symptom.** After one resubmitted request had omitted a racing read, ten others ended with the wrong one of their two values. They were listed.

**Cause.** The timeout of the wait for that read suspended all waits of the shard for 10 s.

**Fix.** It suspends only the waits of `ReadOrder`, unless the step also lacks the predecessor of one of its writes.

**Cost.** A shard can wait 2 s for each of the two kinds of race before it suspends all waits.

**Test.** `RacingAccessResubmissionTest.ordersRacingWritesAfterAWaitForAReadHasTimedOut`.
