# A standby that was cut off from its log leader counted as current, and blocked the failover

- **Found by** a model-run tester, who broke that one link, and killed the owner 20 s later.
- **Symptom.** Every key of the shard got 503 without end, beside a healthy third process. The status had shown the standby as current, and no broken link.
- **Cause.** `Standby.isCurrent` compared two times that both stop when responses stop. A standby did not probe the replicas, so the leader never yielded. Its heartbeats still reached the coordinator, which therefore chose it as the target.
- **Fix.** After 3 s without a response, a standby is **disconnected**, and says so to the coordinator and in its polls.
  - The coordinator replaces it 12 s later if the owner serves, and at once if the stream is vacant. It moves no shard there.
  - The leader makes it no offer, and counts the stream as vacant. That covers a link that still carries the polls, but no response.
  - It probes the replicas, so `/v1/health` lists the link. While no owner appends, its probes move the leadership, which serves a service of two processes.
- **Not chosen:** moving the leadership for every standby's link. Each move restarts a group's trace, and an owner with that link fails over instead, and then is such a standby.
- **Cost.** `Follow` has one more field, and a shard's report one more role. A log node now drops a probe that names another service's shard. A process can move the leadership for a vacant stream of its service, as it could for one that it owns.
- **Tests.** `StandbyTest.reportsAndReplacesAStandbyThatIsCutOffFromItsLeader`, `failsOverBesideACutOffStandby`, and `RandomAvailabilityTest`. With real processes, the shard was served 1.2 s after the kill.
