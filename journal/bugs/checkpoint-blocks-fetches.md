# A checkpoint that waited for a compaction blocked fetches

- **Found by** the model-written report `libraries`.
- **Symptom:** RocksDB's checkpoint took up to 40 s on a store of 3-4 GiB. Shards and standbys that fetched from that replica would wait as long.
- **Cause:** `BaseStore` held one monitor for reads, writes and checkpoints.
- **Fix:** A checkpoint holds a second lock, which only writes and `close` also take.
- **Cost:** None measured. The checkpoint itself takes as long as before, and delays the purge of the Raft log. A write that RocksDB stalls still delays reads.
- **Test:** `BaseStoreTest.servesReadsWhileACheckpointWaits`. It blocks the checkpoint in its failure listener, in place of a compaction.
