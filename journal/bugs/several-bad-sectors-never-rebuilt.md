# A store with several bad sectors is never rebuilt

**Found by** a model-written test of the operator's tools.

**Symptom.** With four unreadable sectors, the shard restarted its session without end, and failed the calls in flight each time.

**Cause.** Only consecutive equal messages were counted, and RocksDB's message has the offset.

**Fix.** `StoreFailures` counts each message without its numbers, until the database is removed. An owner whose store keeps failing also [hands its shard over](owner-with-failing-disk-keeps-shard.md).

**Cost.** Ten transient errors of one kind in different files now cause a rebuild too.

**Test.** `StoreFailuresTest`.
