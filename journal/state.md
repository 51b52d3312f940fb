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
