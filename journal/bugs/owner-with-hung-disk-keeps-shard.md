# An owner whose disk hung kept its shard

- **Found by** a model, from reading.
- **Symptom:** A write to the store never returned. After 60 s the process still owned the shard, although it had a standby.
- **Cause:** Only failed writes started a handover, and the lease needs no disk.
- **Fix:** A store counts as failing once one task has run for 45 s, not counting pauses of the process. The owner then hands over as it does for a full disk: only to a standby that has caught up, and by an ordinary release.
- **Cost:** A disk so slow that one write takes 45 s also loses its shards, and its process is not ready until that write returns.
- **Test:** `FailoverTest.leavesAnOwnerWhoseDiskHangs` and `handsOverFromAHungDiskLateAndWithoutFailingACall`.
