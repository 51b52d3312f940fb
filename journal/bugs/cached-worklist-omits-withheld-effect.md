# The cached worklist omitted an effect after a shard's restart

**Found by** the model-written report `incident`.

**Symptom.** The worklist said "0 of 0" while a payout was withheld.

**Cause.** The version of the cache was a sum of counters in the shards' memory. A restart set a counter back to the cached value.

**Fix.** A shard reports a stream position after which it has listed nothing. For a shard without a lease or a report, its group takes the end of
the stream. The version is a digest of these positions, also for a repair that was never resubmitted.

**Cost.** A worklist is computed again after a restart or a handover of any shard.

**Tests.** `RepeatedEffectsTest.worklistVersion*`.
