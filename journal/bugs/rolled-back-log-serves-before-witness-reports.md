# A log that had lost data served until a witness reported it

- **Found by** a model, from reading.
- **Symptom:** With one log group, all log nodes restarted on empty or old disks, and a process restarted with an equally empty or old store. It served while the messages of the only running witness were delayed, as those of a joined process are until it registers again.
- **Cause:** Only a process without a store waited for witnesses, and only for a stream that the log knew. Empty disks know none, and old disks do not name an owner that took over later.
- **Fix:** After a restart of all replicas, no stream is opened or followed for 5 s, unless its running owner has appended since. A log that has never opened a stream ends that wait once the home process of each of its shards has reported an empty store.
- **Left:** If the log and all those homes start empty, the group serves until a standby or a joined process reports. Only a wait at every first start would cover that. A witness that is silent for more than 5 s is missed too.
- **Attempt, not kept:** With that wait, the expected failure passes, and every new cluster or log group serves 5 s later. Ten other simulator tests failed, besides the one that bounds the first start.
  Random runs start their workload of 1.5 to 10 s at once, so much of it would meet a cluster that does not serve yet. The fix remains possible, but needs another timing in those tests. It was not run on real processes.
- **Cost:** A restart of a whole cluster takes up to 5 s longer, and so does a first start with a process down. On a busy machine, `cluster up` of five stopped nodes took 9.7 and 11.7 s, against 5.8 and 6.7 s with commit 346f68fe.
- **Test:** `LossWitnessTest.emptyLogServesNothingBeforeARunningProcessHasReportedTheLoss`, `oldLogServesNothingBeforeTheLatestOwnerHasReportedTheLoss` and `firstStartWaitsOnlyForAProcessThatIsDown`.
  `emptyLogAndHomesServeNothingBeforeAJoinedProcessHasReportedTheLoss` is expected to fail. `ccd46e95` had deleted it without a fix, and it was restored for 0.4.0.
