# A page that was corrupted before its first checkpoint was never repaired

- **Found by** the model-written report `exact`.
- **Symptom:** one byte changed in a sealed history file of each replica. After the next checkpoint and scrub, the replicas restarted in a loop, and the group stopped.
- **Cause:** the checkpoint's digest and parity were computed from the corrupt bytes, so the repair took the file for intact. The log that could rewrite it was no longer replayed.
- **Fix:** each new data, index and table file is verified by its own checksums, after its digest and before the checkpoint is published. A mismatch restarts the replica from its previous checkpoint.
- **Left:** RocksDB's manifest, at most 1 MiB, is copied unverified. Checkpoints that already have such a file stay as they are.
- **Cost:** each new file is read once more.
- **Tests:** `CheckpointRepairTest.fileThatIsCorruptBeforeItsFirstCheckpointIsWrittenAgain`, `CorruptionTest.verificationOfACheckpointFindsAFlippedBit`.
