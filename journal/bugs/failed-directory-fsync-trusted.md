# A failed fsync of a directory was retried, and then trusted

- **Found by** a model-written review of the storage faults.
- **Symptom:** none on a real disk. Once the fault-injecting file system dropped a directory's new names at a failed fsync, as Linux does with pages, a power loss lost files that a retry had reported as durable.
- **Cause:** a second fsync finds nothing dirty, and succeeds.
- **Fix:** each start renames the log segments and the checkpoint away and back. A directory whose creation was not fsynced is deleted again, and a link into the quarantine is made anew.
- **Left:** the directories above the replica's that another process has created.
- **Cost:** two renames per segment at each start.
- **Test:** `ReplicaFilesTest`, with that model in `DurableImage`.
