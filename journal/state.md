# Import, export and the change feed

**Problem.** A service that moves into Untaint has data already, and other systems read that data. A repair must reach them too.

| choice | rejected | why |
|---|---|---|
| An import is one ordinary command for each key, with blind puts. | Loading files into the store, or a record type of its own | Every reader of the history would need a new case, and a wrong import could not be repaired. Commands get failover, splits, retention and the oracles for nothing. |
| The client resumes an import, by line number. | An import job in the metadata group | Puts are idempotent, so the server needs no state. The cost: a repeated batch overwrites what clients wrote in between. |
| A scan reads the shards' stores. | A fold over the history | The history lacks expired keys, except in the base state, and a fold costs as much as a rebuild. |
| An export is no snapshot, and comes with a cursor. | A snapshot of all shards | Items carry whole values, so applying them from an earlier cursor converges. No store snapshot is held for a slow client. |
| The feed is the `FIELD` mutations that `StoreLayout` derives from a stream's records. | A case for each record type | It cannot differ from the store, whatever record a later repair writes. |
| A cursor is a layout version and a position for each shard. | Offsets in the groups' histories | A move keeps positions, and a split copies them, so the new shard continues from its source's position. |

A page ends at the stream's end as of the layout that it was read in. A later position may follow a split, and the consumer would skip the new shard's first changes.

The simulator's `ChangeFollower` reads 1 KiB pages, so it lags behind splits and moves. It found that a split within one group has its layout before its copy is complete, which gave a false 410. It does not cover HTTP or scans; `StateCommandTest` and `GrowthTest` do.

## The import's rate

The goal is 100,000 keys a second on one machine. `untaint state import` of `2ec7fbd8` loaded two files of a million keys, each with an integer and a string of 14 bytes, into one log group of the `script` application.
The machine is a 32-core AMD EPYC virtual one. Both runs shared their cores with other benchmarks.

| cores | shards | keys/s: first file, second | CPU of all nodes per key, second file |
|---|---|---|---|
| 4 | 2 | 32,000, 34,000 | 103 µs |
| 32, at a load average of 95 | 4 | 64,000, 73,000 | 95 µs |

**The goal is not shown, and no idle machine was measured.** The log's three replicas take 68 of the 95 µs, and the shards 28. No method has more than 8% of a node's samples.
On a follower, 58% seal and merge index runs, and 14% fold the snapshot: the index of a new key is 8 times its record. So 100,000 keys a second need 10 cores.

With enough cores, the limit is that batches are serial: one thread parses 4 MiB, with 15% of that log node's samples, and only then do the shards start.
Parsing in parallel is the next step. Sending two batches at once was rejected, since a key may have lines in both.
