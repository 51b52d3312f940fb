# A lost zone waits for an election and then for a lease

**Found by** the full-size run with a lost zone, and a model-run tester on one machine.

**Symptom.** The shards of a lost zone were served after 2.1 to 2.6 s, and most requests touch one of them. Throughput during the repair was 52% at full size, and 65% on one machine.
At full size, 8,029 commands failed with 500.

**Cause.** A new leader counted every lease, and every owner's silence, from its election. Each caller learned of each silent owner by a call of its own, and a command's call is not repeated.

**Fix.** The election counts towards the lease, and a caller holds its commands for a whole zone that is silent. [Zones](../zones.md#the-election-counts-towards-the-lease) has the argument and the figures.

**Cost.** An owner that sends nothing during an election, and for 500 ms after it, loses its shard. Before, it had 1.3 s after it. A wrong suspicion of a zone costs a call one round trip.

**Tests.** `ZoneFailoverTimeTest`, `RaftReplicaTest.commandAgeOfEachReplicaEndsAtItsLastCommand`.
