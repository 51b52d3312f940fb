# A resubmitted read can follow a later write of its own tree, unlisted

Found by the model-written report `resubmit6`, on real processes. It is a gap in [the ordering of reads](resubmitted-read-races-with-write.md).

**Symptom.** A parent checked a counter before its child added to it. In the resubmission the parent was slower and saw the add, and no list showed that.

**Causes.** Only the next write waits for a read, and the new run omitted that write. Or the parent had first read 256 other fields, which filled its footprint.

**Fix.** A read is listed as `reordered_write` if a later write has been repeated without the next one. After a restart, the key's durable writes show that.
A footprint keeps 1,024 reads. If one is full, or the tree has over 4,096, a request with writes and with children or parallel calls is listed once.

**Cost.** Such a request is listed even if it has no race. After a restart, a read can be listed in addition to the next write that preceded it.

**Tests.** In `RacingAccessResubmissionTest`: `listsAReadThatFollowsALaterWriteIfTheNextWriteIsOmitted`, `listsAReadThatFollowsALaterWriteAndARestart`, `listsAReversedRaceAfterManyReadsOfOtherFields`,
`ordersARaceAfterManyReadsOfOtherFields` and `listsARequestWhoseReadsExceedItsFootprint`.

**Open.** The durable writes have only the last ordered position of each kind. If another resubmitted request's commuting write replaces it, and the shard restarts before the read, the fix misses the case.
`listsAReadThatFollowsALaterAddOfItsOwnAndOfAnotherRequestAndARestart` is expected to fail.
