# A log that has lost data serves until a witness reports it (open)

- **Found by** a model, from reading.
- **Symptom:** With one log group, all log nodes restart on empty or old disks, and a process restarts with an equally empty or old store. It serves while the messages of the only running witness are delayed, as those of a joined process are until it registers again. The group stops when they arrive.
- **Cause:** Empty disks look like a first start. Old disks do not name an owner that took over later.
- **Fix:** Not attempted. Waiting for every process would keep a cluster down while any process is, and would still miss one that joined after the backup.
- **Test:** `LossWitnessTest.emptyLogServesNothingBeforeARunningProcessHasReportedTheLoss` and `oldLogServesNothingBeforeTheLatestOwnerHasReportedTheLoss`, expected to fail.
