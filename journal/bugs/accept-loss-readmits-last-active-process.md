# `accept-loss` readmitted a removed process that was its service's last active one

- **Found by** a model, from reading.
- **Symptom:** Log group 0 was restored from a time when a joined process was its service's only active one. Its later removal was reported, but never repeated.
- **Cause:** The coordinator refuses to remove a service's last active process, and the activation of its successor was lost too.
- **Fix:** If no other process is active or registers within 2.5 s of the coordinator's election, it first activates a drained one, preferably one that runs. The commands are unchanged, so stored logs replay as before.
- **Cost:** If the real successor is down, a process that was drained on purpose becomes active. If none runs, one that is down does. A drained one that returns takes the shard over all the same.
- **Test:** `LossWitnessTest.acceptanceKeepsTheRemovalOfTheLastActiveProcess` and `successorThatIsDownAtTheAcceptanceServesAfterItsRestart`.
