# A short pause of the owner made a copying process ready

- **Found by** a model-run tester, in the fix of [the rolling restart](rolling-restart-abandons-copying-standby.md).
- **Symptom.** A process returned with an empty disk. After a pause of 4 s of its peer it was ready, the rolling restart stopped the peer, and requests failed.
- **Cause.** The coordinator's list omitted a shard whose owner had sent no heartbeat for 2.5 s, or whose log group was silent for 3 s. One such list passed the check for good, so missing evidence counted as a current standby.
- **Fix.** Only an outage of 15 s omits a shard. A pause of the starting process no longer counts towards its 8 s without a list (that part has no test).
- **The opposite mistake.** Two starting processes that copied each other's shards were both unready until a copy had ended. A process no longer waits for an owner that has itself been starting for 5 s.
  Without those 5 s, a crash and restart of the owner would make the copying process ready again.
- **Rejected.** A check that can fail again does not help: the rolling restart has gone on by then.
- **Cost.** A process that starts while an owner or a log group is down can be unready for up to 15 s longer.
- **Left.** After an outage of 15 s, or if the process opens its home shard because the owner is away at that moment, it is ready while it copies. Only the stop's 45 s protect the peer then.
- **Tests.** `StandbyTest.copyingProcessStaysUnreadyAcrossAShortFault` and `startingProcessesDoNotWaitForEachOther`.
- **Expected failure.** `StandbyTest.copyingProcessStaysUnreadyAcrossAnAbsenceOfItsPeer` shows both cases that are left.
