# An export omitted a shard that was added out of order

**Found by** a model-written test on real processes.

**Symptom.** After `ledger-2` was added before `ledger-1`, an export had 103 of 200 keys, and exited with 0.

**Cause.** The scan ended at the first missing index.

**Fix.** It takes the initial shards by index, and then the others in the order of their splits. That order also lets a scan that overlaps a split miss no key.

**Tests.** `TopologyTest.splitAppendsItsShardWhateverItsIndex`.
