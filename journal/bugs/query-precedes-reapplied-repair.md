# After `accept-loss`, queries saw a forged value whose repair was done

**Found by** a model-written test on real processes.

**Symptom.** A group had lost two repairs. Between their reapplications, queries returned the value that the second had undone.

**Cause.** The shards open their streams to finish the first repair, and the resumption's fence held only commands and effects.

**Fix.** No step reads a key under that fence.

**Cost.** While an earlier lost repair waits for a shard that is down, the group's queries wait and time out, as its commands do.

**Test.** `IncidentLossTest.queryWaitsUntilAllLostRepairsAreAppliedAgain`.
