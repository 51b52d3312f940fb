# An owner whose disk hangs keeps its shard (open)

- **Found by** a model, from reading.
- **Symptom:** A write to the store never returns. After 60 s the process still owns the shard, although it has a standby.
- **Cause:** Only failed writes start a handover, and the lease needs no disk.
- **Fix:** Not attempted. A timeout cannot tell a hung disk from a write stall of RocksDB under load, and closing the shard waits for the running write.
- **Test:** `FailoverTest.leavesAnOwnerWhoseDiskHangs`, expected to fail.
