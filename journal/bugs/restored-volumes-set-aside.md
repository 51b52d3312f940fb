# Volumes that were put back were set aside

- **Found by** the model-written report `operator`.
- **Symptom:** the log nodes and one shard started without their volumes, and another shard stopped the group. Each real volume that was put back moved its files to `set-aside/`.
- **Cause:** the history that was used last won, and a heartbeat counted as use, also in a log that had stopped. Stores had the same rule: whoever opened a stream in an empty log made the real store obsolete.
- **Fix:** only a step counts as use. A replica yields only to peers that serve. A store with steps never yields to a log without any, nor to a later history while its process runs. A store without steps yields to any other history, so it cannot stop the restored log.
- **Left:** an empty log cannot tell a first start from a loss. So a process with an empty store can serve from it until a witness has reported.
- **Cost:** a foreign replica is rebuilt only once its group has a command. A foreign store stops a group that has none. A receipt's time is 0 while its stream has no step.
- **Tests:** `LineageTest.suspendedHistoryThatWasUsedLaterSetsNoDiskAside`, and in `LossWitnessTest`: `historyWithoutStepsSetsNoStoreAside`, `storeOfAHistoryWithoutStepsDoesNotStopTheRestoredLog`, `runningStandbyStopsALaterHistoryThatAnotherProcessHasWritten`.
