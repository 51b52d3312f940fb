# A shard went back to a home process that was still slow

- **Found by** a model-run tester, who reran [the owner that runs once a second](rarely-running-owner-keeps-shard.md) at a load average near 100. A starved home also got its shard back at full size.
- **Symptom.** 14 s after the failover the shard was handed back, and 23% of its commands failed. Of three runs, another one had no move at all.
- **Cause.** Balancing took the absence of a bad sign for a recovery. The failed runs left no logs of their nodes, but the simulator shows three ways:
  - Only a process that had released a shard itself counted as degraded, and not one whose lease had expired.
  - The flag ended after 5 s without a measured delay. A process without a shard is punctual even on a host without spare CPU.
  - The measured delay is also 0 while the process counts as busy.

  A move that had started also stayed pending until the slow process answered in time once.
- **Fix.** `CpuRecovery`: a process whose loop has been late for lack of CPU time is degraded until it has run for 5 s without a stall, and has then passed a `CpuTest`.
  It gets no shard for balance meanwhile, and a move to it is cancelled unless the owner must give the shard up. One pause does not count, so a process that was only paused needs no test.
- **Not chosen:** the same rule for readiness. A saturated cluster fails the test everywhere, and would leave its load balancer.
- **Cost.** A shard returns about 0.3 s later, or up to 10 s later after a failed test. Until it passes, a process computes for 200 ms every 10 s. One that never gets two fifths of a core gets no shard for balance.
- **Tests.** `SlowHomeTest`. `PartialFailureTest` shows that a saturated cluster moves nothing.
  With real processes, the hand-back repeats if the stopped process runs for 150 ms instead of 30 ms after the failover. In one run each, the median was 509 ms without the fix and 9 ms with it.
- **Left.**
  - The run without a move was not reproduced. By reading, a standby that fails the CPU test gets no shard, as intended on a saturated machine, and a stall report postpones the failover for up to 60 s.
    A slow owner also goes unnoticed if at least half of its ticks are punctual, since the delay is a median.
  - A log node's `Degradation` still ends without a CPU test.

**Expected failure.** `StandbyTest.leavesAnOwnerWhoseTicksArePunctualBetweenItsStalls`.
