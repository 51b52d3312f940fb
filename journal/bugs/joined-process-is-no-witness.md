# A joined process was no witness of a loss

- **Found by** the model-written report `operator`.
- **Symptom:** the log nodes were restored from a backup that preceded the join of a shard's owner. The drained process took the shard back, and served old values with 200.
- **Cause:** the log nodes knew the owner only from the lost entries, so they refused its connections, and its receipt never arrived. It registered only at its start.
- **Fix:** a joined or added process whose heartbeats get no response registers again, under its own id. After a restart of all replicas, a process without a store waits 5 s for the owner of a stream.
- **Rejected:** accepting any certified process without the coordinator. A removed one could return that way.
- **Cost:** that wait, and one field in the request to join.
- **Tests:** `JoinTest.runningProcessWitnessesTheLossOfItsOwnRegistration`, `LossWitnessTest.processWithoutAStoreWaitsForTheOwnerOfAnOldLog`.
