# A new shard served values from a copy that had been discarded

- **Found by** `LossTest.splitInProgressForgetsWhatItsSourceHasLost`, when an unrelated change shifted its schedule.
- **Symptom:** the source of a split had an accepted loss. After the split, keys had their lost values instead of the ones that were acknowledged since.
- **Cause:** the copy starts again after such a loss, and the new shard learnt that only from `StreamPending`. A slow read or a delayed report could start the handover first.
  The shard then continued from its prefetched position, in other records.
- **Fix:** `StreamOpened` names the copy that has become the stream. An added shard empties a store that it has not prefetched from that copy.
- **Cost:** a new shard that restarts between its last prefetch and its first opening fetches its store again.
- **Test:** `LossTest.newShardDiscardsAStoreThatItPrefetchedFromALostCopy`.
