# A move after `accept-loss` brought a forged value back

- **Found by** `RandomLossTest`, in its first run.
- **Symptom:** A log group lost a repair, and committed it again after the acceptance. Its stream moved before the shard had applied the repair. The shard then activated the epoch without a compensation, and served the forged value under a `done` repair.
- **Cause:** The coordinator starts no handover during a repair, but it does not know of one that a group repeats. Only the source group has the shard's work for it.
- **Fix:** The source aborts the handover of a move or a split while it resumes, or while that shard has yet to finish the repair.
- **Cost:** After an accepted loss, such a move waits for its shard.
- **Test:** `LossTest.streamMovesOnlyAfterItsShardHasAppliedALostRepairAgain`.
