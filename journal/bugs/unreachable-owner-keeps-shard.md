# An owner that its callers cannot reach keeps its shard

**Found by** the model-written report `leads`.

**Symptom.** A firewall cut an owner off from the other service processes, but not from its log group. Its keys got 503 for as long as that lasted.

**Cause.** Only a lapsed lease started a failover.

**Fix.** A caller that has heard nothing from the owner for 3 s, while the standby refuses its probes, tells the standby. The log leader passes the standby's count on to the owner, which releases its stream
if the count has exceeded that of its remaining callers for 1 s (`ReachabilityMonitor`). Only the owner ends its ownership, so the reports cannot cause a second owner. Nothing moves if
at least 8 and over a quarter of a group's shards are reported, and a new owner keeps the shard for 30 s. A process that serves no shard is not ready while it cannot reach the owner of one that it hosts.

A handover planned by the coordinator would not do: it needs messages between the owner and its successor, which are probably cut too.

**Cost.** Two new messages, and a new component of `Follow`. The release fails the calls that still run after 0.2 s. A process of any service may send the report, so a compromised one can move a shard that has no other callers.

**Tests.** `FailoverTest.leavesAnOwnerThatOnlyItsLogGroupReaches` and `keepsAnOwnerThatHasAsManyCallersAsAreCutOff`.
