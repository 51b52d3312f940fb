# Exact exposed queries

**Problem.** `exposed` listed queries that had read a corrupted value, restarted at the activation, and were served the repaired one. It was also
flagged incomplete on 1,000 shards without a fault. We compared the list with what 100 clients received through an activation, on 4 shards and 2 groups:

| one run each | served a corrupted value | extra rows | missing rows | flag after the shards stalled for 2.4 s |
|---|---|---|---|---|
| `bc612d4` | 1,598 | 100 | 0 | incomplete |
| now | 1,645 | 0 | 0 | complete |

## Restarts

Only the root call knows that an attempt was discarded, and the attempt's reads may be in any group.

| option | verdict |
|---|---|
| Drop a query that also has a read in the new epoch. | Wrong: the second attempt may read elsewhere, or fail first. |
| Put a marker into the query batch. | Every group would decode the batches of every shard, not only of those on which members wrote. A crash loses it after the response. |
| A record `QueryDiscarded` in the index of repair records. | Chosen. An index lookup finds it, and only a restarted query waits for it. |

Writing it at the restart alone is not enough: a sleeping query restarts after `done`, and a report would cache its row. So the shard also discards the
attempts in flight before it finishes a repair. The unit is the attempt, an id with an epoch, since the second attempt can be exposed by a later repair.
A query that fails with 503 is discarded too.

## False flags

The 1,000-shard run was not repeated, so we do not know which of these it hit. All four are from reading the code.

| cause | now |
|---|---|
| Every shard had one chance to answer within 2 s. | A shard with a lease is asked 15 times. |
| Shards on which no member wrote counted. | Only the others are asked. |
| Four slow compressions, or 16 MiB of any backlog, dropped a batch. | The event loop compresses then, and only query batches count towards their limit. |
| One dropped batch flagged every list until the shard restarted. | The count is appended, and matters only within the scanned range. |

We also found two ways to lose reads without a flag: a graceful stop whose drain timed out, and a flush that answered after 1 s with a compression still
running. A flush now appends before it returns.

A stream keeps only the time of its last crash, so a crash after `done` still flags that repair's list.
