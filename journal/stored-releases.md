# Repairing the data of earlier releases

**Problem.** Data of every release must open and be repairable. The tests opened four releases' data, but replayed only on one archive of `4a12fc92`.
`ea9fb750` and `b885a990`, the first with replay, had no archive.

| release | a removal | a replay | test |
|---|---|---|---|
| 0.1.0, `bc612d4` | exact | Their requests stop as `old_record_format`. Later requests on the same keys run again. | `StoredDataTest` |
| `346f68fe`, `4a12fc92` | exact | Their requests run again, also in a resubmit. | `StoredRequestsTest`, `StoredReplaysTest` |
| `ea9fb750`, `b885a990` | exact | The same. Their open plan applies, their held effect is released, and their finished replay is reverted. | `StoredReplaysTest` |

Each new archive was written by its release's own build, with `StoredRequests.main`. Opening one takes about 15 s, so each is opened once: those without a checkpoint also without the shards' stores.

**One bug was found.** A stopped request of record format 1 was listed as `record_incomplete`, which suggests a loss, and `old_record_format` never appeared in any list. Each of its records is a call of its own, so it
has no root call, and the report gave it the default reason. The engine's test had checked only the revision. The repaired values were right.

**A wrong guess.** The writer planned a removal while a shard was down, which `4a12fc92` allowed. After a replay, such a plan waits for that shard, as the guarantees say. The writer now plans first.
