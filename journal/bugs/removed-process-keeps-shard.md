# After `accept-loss`, a removed process kept a shard that no other process could call

- **Found by** a model-written test of the fixes for data loss.
- **Symptom:** A removed process took its old shard before its lost removal was reported. Calls through the other processes got 503 until it was killed.
- **Cause:** The coordinator refused to remove an owner, and drained it. The handover needs the other process, which remembered the removal and refused the owner.
- **Fix:** The command `RepeatRemoval` also removes an owner. The log nodes then refuse it, and its shards fail over.
- **Cost:** One more metadata command.
- **Test:** `LossWitnessTest.acceptanceKeepsTheRemovalOfAProcessThatOwnsAShardAgain`.
