# A restart of one metadata node disabled the admin API while a group was down

- **Found by** the model-written report `leads`.
- **Symptom:** with log group 1 down, a restarted metadata node took the lead. `contain`, revocations and named tokens then got 503 without end.
- **Cause:** any leader that was elected within 10 s of its start assumed that all replicas might be on old disks, and waited for every group. One that waited longer for its peers assumed the opposite, which was unsafe.
- **Fix:** the time is no longer used. A replica is current once it has applied a command of a term whose leader is running, or has joined a peer that was current. Only a leader that is not current waits without a timeout. The 503 names the awaited groups.
- **Failed attempt:** without the peer's part, a leader that restarted and won the next election still waited.
- **Cost:** a replica's status has one more field.
- **Tests:** `LossWitnessTest.restartedReplicaCoordinatesWhileAGroupIsDown`, `LineageTest.replicasAreCurrentOnlyAfterACommandOfARunningLeader`.
