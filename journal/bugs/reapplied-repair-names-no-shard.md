# The reapplication of a lost repair did not name the shard that it waited for

**Found by** a model-written test.

**Symptom.** After `accept-loss`, a group that lacked two repairs served nothing while one of its shards was down. Both were `done`, with an empty `blocked_on`.

**Cause.** The status of a done repair came from the metadata log alone.

**Fix.** Its `blocked_on` names what each group waits for that lacks the repair's epoch, or has unfinished work in it. The state stays `done`: clients take that as final, and no call sees the state before the repair.

**Cost.** One component in `FinishReport`. The alert on the state `blocked` does not fire for such a repair.

**Tests.** `IncidentLossTest.lostRepairsNameTheShardThatBlocksTheirReapplication` and `lastLostRepairNamesTheShardThatBlocksItsReapplication`.
