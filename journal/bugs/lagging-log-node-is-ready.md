# A log node was ready while it was far behind

- **Found by** a model-run tester, with a rolling restart under writes at half the speed of a follower's link.
- **Symptom.** The follower was ready while `/v1/health` listed it as `lagging_log`. The next SIGTERM left it as the only follower, and 80 to 94 requests failed until it had caught up.
- **Cause.** A replica was ready at its vote floor, which is where its peers' logs ended at its start. It still lacked all that was written since.
- **Fix.** `FollowerLag` takes the commit index of a leader's request, and measures when the state machine reaches it. A replica is in sync once that takes at most 1 s, and until its newest such evidence is 3 s old.
  `/health/ready` and the `ready` metric need that of each of the node's logs. It is the applied index, not the durable one, since the node must also be able to take the leadership of the next one that stops.
  A request counts only once the replica has applied an entry of its term: before that, a new leader's commit index can be far too low.
- **A first attempt failed** on the real system, although its unit tests passed. It took the commit index of Raft's request, which Ratis caps at that request's last entry. The leader now sends its own beside it.
- **Not changed.** Spares and backups use the earlier condition. A lagging peer has every write that it has acknowledged, so it must not block a replacement.
- **Cost.** A start is ready one heartbeat later, about 75 ms. A follower whose fsyncs take over a second is not ready.
- **Tests.** `FollowerLagTest`, which has a seeded property, `FaultyDisksTest.followerThatHasAppliedOnlyItsFirstRequestsIsNotInSync`, and `GracefulStopTest.followerThatDoesNotApplyCommittedEntriesIsNotInSync`.
