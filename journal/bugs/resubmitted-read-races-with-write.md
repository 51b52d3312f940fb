# A resubmission could reverse a race between a read and a write of one request

Found by the model-written report `journal`, with [the race of two writes](resubmitted-request-races-with-child.md).

**Symptom.** A request sent a child that read a field, and then set that field. If a slow callee delayed the write in the resubmission, the child read the old value. The request was `completed`, and no list showed that.

**Cause.** Only the writes of a request and its descendants were ordered.

**Fix.** The footprint also lists the reads, and `TreeReads` keeps those of each field on which a read can race with a write. A reading step, also of a query handler, waits for the write before it, and a writing step for the reads before it (`ReadOrder`).
A step that starts without such a predecessor, after its timeout or while waits are suspended, is listed as `reordered_write`. So is a step that reads such a field, and did not in the first run.

**Cost.** `Rerun` gains `orderedReads` in schema version 7, and the message `Footprint` up to 256 reads. A request that omits or moves a racing read or write can wait 2 s, and is listed even if its result is right.
So is a write whose shard has restarted since the read before it, because only memory has the repeated reads. Reads beyond the first 256 are not ordered.

**Tests.** `ResubmissionTest.repeatsTheOutcomeOfARaceBetweenAWriteAndAReadOfItsChild` and `RacingAccessResubmissionTest`. `RandomResubmissionTest` shows that random programs with races are not listed.
