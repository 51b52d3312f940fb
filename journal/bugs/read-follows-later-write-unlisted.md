# A resubmitted read can follow a later write of its own tree, unlisted

Found by the model-written report `resubmit6`, on real processes. It is a gap in [the ordering of reads](resubmitted-read-races-with-write.md). One of its two causes is fixed.

**Symptom.** A parent checked a counter before its child added to it. In the resubmission the parent was slower and saw the add, and no list showed that.

**Causes.** Only the next write waits for a read, and the new run omitted that write. Or the parent had first read 256 other fields, which filled its footprint.

**Fix.** A read is listed as `reordered_write` if a later write has been repeated without the next one. Only memory has the repeated steps, so a restart of the shard between the two hides that.

**Open.** The footprint keeps a request's first 256 reads of any field in each group, because it is built before the descendants' writes are known. A fix needs a second pass over the tree, and was not attempted.

**Tests.** `RacingAccessResubmissionTest.listsAReadThatFollowsALaterWriteIfTheNextWriteIsOmitted`. `listsAReversedRaceAfterManyReadsOfOtherFields` and `listsAReadThatFollowsALaterWriteAndARestart` are expected to fail.
