# A stopping process ended before its callers knew the new owner

- **Found by** `RandomAvailabilityTest`, in one seed of 30. It was not seen with real processes.
- **Symptom.** In a rolling restart, one command got an unknown outcome: its caller had sent it to the process that had just ended.
- **Cause.** The process stayed for a fixed 400 ms after its release. A caller that is idle meanwhile learns of the new owner only from the placement table, which changes once that owner serves. That took 490 ms.
- **Fix.** The 400 ms start when the process's own table names the successors. It waits at most 3 s for that, so a stop does not need the coordinator.
- **Cost.** A stop takes about 0.1 s longer, and 3 s longer without a coordinator.
- **Test.** `StandbyTest.stopWaitsUntilTheCallersKnowTheNewOwner`.
