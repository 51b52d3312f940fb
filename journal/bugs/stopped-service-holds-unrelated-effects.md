# A stopped service held unrelated effects during a containment

**Found by** a model that tested the dependency check on real processes. That check had introduced it.

**Symptom.** While all shards of a log group were down and any request ran, no effect was executed. The status gave no reason.

**Cause.** A lookup reached a group only through one of its shards. Without one, every request counted as dependent.

**Fix.** A shard sends its lookup to the replicas of each group. The leader commits a barrier before it searches, so a deposed one does not respond.

**Cost.** One log entry per lookup and group. The two messages of the relay are gone.

**Test.** `DependencyCheckTest.unrelatedEffectIsExecutedWhileAllShardsOfAGroupAreDown`.
