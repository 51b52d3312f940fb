# One log replica's watchdog could interrupt the orderly close of another

- **Found by** a model, from reading. No run of a cluster has shown it.
- **Symptom:** A replica that closed its log just when the [watchdog](failed-log-write-hangs-replica.md) of another in the same JVM took a sample was interrupted, and skipped its wait for the cache eviction thread.
  A running replica was never affected, since only a closing log joins that thread.
- **Cause:** One sample of a thread in that join counted as a deadlock.
- **Fix:** The watchdog takes a sample every 2.5 s, and interrupts a thread that is in the join in two consecutive ones.
- **Cost:** None. A deadlock still ends within 5 s.
- **Test:** `RatisShutdownTest.watchdogInterruptsOnlyAJoinThatLastsForTwoSamples`.
