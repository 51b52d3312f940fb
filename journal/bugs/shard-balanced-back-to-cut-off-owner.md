# A shard that left a cut-off owner is balanced back to it

**Found by** a model-written test of the fixes.

**Symptom.** An owner was cut off from its callers, but not from its standby. The shard moved away and back every 10 s, and the callers waited about 4 s each time.

**Cause.** The coordinator saw a live process without a shard. Its back-off after failovers compares with the uptime, which a partition does not reset.

**Fix.** The former owner probes the owner of each shard once per second, and reports `cutOff` until each has replied once. Meanwhile it gets no shard for balance. It still stands by, and takes over in a failover or a drain.

**Cost.** A new component of `ShardReport`. A shard that is down delays the return of the balance. The state is lost in a restart, and a caller that owns no shard is not probed, so in those cases the shard can still move back early.

**Test.** `FailoverTest.returnsAShardToACutOffProcessOnlyAfterThePartition`.
