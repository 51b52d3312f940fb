# After `accept-loss` and a move, a returning standby stopped a healthy group

- **Found by** a model-written test of the fixes.
- **Symptom:** a standby was down while its group's loss was accepted and its stream moved. Its store, which was ahead of the log, then stopped the stream's new group.
- **Cause:** only the acceptance of the group that holds a stream excused a receipt, and a move did not copy it.
- **Fix:** a move or a split copies the time of the last accepted loss with the stream. Receipts, new branches and the shard's pending effects use that time.
- **Cost:** the handover and a stream's lineage in a checkpoint have one more field. A move that an earlier release made has copied no time.
- **Test:** `LossTest.acceptanceFollowsAStreamIntoAnotherGroup`.
