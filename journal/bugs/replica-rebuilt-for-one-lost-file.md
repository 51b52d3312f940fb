# A replica discarded its state for a file that its peers had

- **Found by** a failure of `CheckpointRepairTest.allReplicasCopyDifferentLostFilesFromEachOther` on a busy machine.
- **Symptom:** a replica with one lost file started before its peers. It moved its log and checkpoint to the quarantine, and copied everything.
- **Cause:** it asked the peers for the file once, before they had loaded their checkpoints. When they were caught up, it only discarded.
- **Fix:** it tries the repair again at that point.
- **Cost:** a checkpoint that cannot be repaired is verified twice.
- **Test:** `CheckpointRepairTest.replicaThatStartsFirstCopiesItsLostFileOnceThePeersRun`.
