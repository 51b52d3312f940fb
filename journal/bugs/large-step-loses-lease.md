# A large step cost its shard the stream

- **Found by** the model-written report `leads`: on busy cores, a command with 100,000 `add`s caused a failover, and unrelated commands got 500. `RepairCasesTest` failed the same way on a busy machine.
- **Cause.** Steps and heartbeats share the event loop, so the log group could not tell a task of 1.3 s from a frozen process.
- **Fix.** `StallReporter` watches the loop from a second thread, and reports a stall on connections of its own. The group postpones the failover, for at most 10 s after the last append.
  A report renews no lease, so it cannot make a second owner. From 2 s on, reports also keep other peers from closing their connections. A stall no longer counts towards the 5 s after which calls fail at once.
  The coordinator takes a report for a heartbeat, or it would move the shard after 4 s. Calls that arrive while the lease has lapsed wait for its renewal (`StalledCalls`).
  On starved cores the log took up to 4.5 s for each commit after such a step, so the 5 s now start again at each acknowledgement. A stall also does not count against the timeouts of calls that the process has sent.
- **Rejected.** Announcing a large step before it runs misses a small input that causes much work. Moving the step to another thread leaves its commit on the loop.
- **Left open.** On cores so starved that such a step and its commit take about 10 s, requests behind it reach their timeout. That happened in 1 of 3 runs, with no failover.
  At `8ab73103`, a cluster shared 2 cores with 4 busy processes. If its JVMs had started on 4 cores, 4 of 4 runs passed. If they had started on 32, 2 of 2 failed, with 4 and 5 failovers.
- **Cause of those failovers.** A report shows no progress, so reports count for only 10 s, and a longer stall is taken for a blocked loop. In a run with `-XX:ActiveProcessorCount=32`,
  the only failover followed a stall of 11.7 s, in which the loop got 0.46 s of the process's 3.5 s of CPU time. Stalls of up to 7.5 s caused none.
  The first step stalled for 5.6 s in another such run, and for 4.8 s with a count of 4. That the JVM's additional threads make the difference is likely, but unproven.
- **Failed attempt.** With a `MAX_STALL_MILLIS` of 20 s, the simulated owner keeps its shard. That only moves the threshold, and adds 10 s to the outage after a blocked loop, so it was not adopted.
- **Second fix.** The process now [tells a starved loop from a blocked one](../process-faults.md#a-long-task).
- **Third fix.** At a load average of 64, a large command took 13.5 s without a failover, and 3 of 220 small ones timed out waiting for the log. The stall of their own loop had counted
  towards that timeout, which it no longer does. That run was not reproduced: at a load average of 30 the command took 9.5 s, and none failed.
- **Cost.** One thread per service process, and a new frame type. A handler that blocks the loop for good causes a failover after 11.3 s instead of 1.3 s. A pause of the whole JVM still counts as a freeze.
- **Tests.** `StalledOwnerTest`, `StallReporterTest`, `SlowCommitsTest`.
