# A restarted process cannot find its own shard

**Found by** the model-written report `growth`.

**Symptom.** While log group 0 was down, a restarted process was ready, and failed every command for its home shard, which its standby served.

**Cause.** The placement table is only in memory. Without it, a probe went only to the home process, which was the sender.

**Fix.** While the table names no owner, each probe also goes to one of the service's home processes, in turn. A standby that knows no owner probes by itself, and does not count as ready until it has
found it. So a process whose shard is on a joined one, whose address it cannot learn, sends its clients elsewhere.

**Cost.** One more message per probe while the table is missing.

**Test.** `FailoverTest.restartedProcessFindsItsShardWithoutTheCoordinator`.
