# The summary of a plan

## The problem

A responder waits for the summary, and it took longer than the repair. It read each member's records from the log, folded every event of each
counter, and built a row for each exposed query in order to count them. On `incident-local.yaml`, 16.6 million of 21.6 million queries are
exposed, because most read a dirty counter. The full incident would need 330 million rows.

## What changed

`IncidentBenchmark summarize`, scale 0.15 with `cluster.log_groups=2 attack.payout_rates=600 attack.loyalty_balances=300`: 2.2 GB and 94,000
members, after a cold trace that read 335 MB. These are the second and third runs of one JVM, on a busy machine. The two versions did not alternate.

| section | change | CPU, s | read, MB | sent, MB |
|---|---|---|---|---|
| `requests` | Root calls and writes come from the columns. Only a member without a root call is looked up in the log. | 4.6-5.4 to 1.5-2.0 | 1,090 to 24 | 3 |
| `changes` | The tracer's `Counter` on stored summaries, and timelines for `get_all` | 5.2-5.6 to 3.0-4.6 | 180 to 4 | 2 |
| `exposed` | Bitmaps of ids, a batch decoder without objects, and tasks by range of offsets | 54-56 to 13 | 250 to 1,320 | 132 to 10 |

`exposed` reads more only because `requests` no longer warms the log for it. Combining its parts fell from 3.2 s to 0.15 s. An id has a time,
a shard and a small sequence number, so there is one RoaringBitmap over time for each shard and sequence number.

On 24 groups with 232,000 members, reading the effects in the same pass as the written fields lowered `changes` from 10.0 to 7.9 CPU seconds.

Not measured alone: tasks with disjoint ranges of ids, storing the groups' compressed blocks unchanged, a queue for each kind of scan, and one
thread per core instead of per two.

## Reusing the trace, and the followers

After those changes the summary still took as much CPU time as the trace, all of it on the leaders.

| change | reason |
|---|---|
| `TraceResult` copies the idle tracer's fields, compensations and effects. Only fields that something may have observed are folded again. | The tracer does not keep who read which field, which the top fields need. A report without a tracer still folds them all, and a property test compares the two. The states at which folds start must be copied too. |
| The followers scan halves of the members, and each replica a third of the query batches. | Two thirds of the log's cores were idle. The leader scans a share itself if a follower fails or lags. |
| Each group counts some ranges of the exposed ids. | An estimated 3.8 GB of bitmaps would have gone to one node. |
| A cache of each read's result, and tasks that do not wait for a shard | Not measured alone. |

On the history above, `changes` fell from 3.1-3.4 to 1.9-2.3 CPU seconds, and `exposed` from 13 to about 11. The machine was busy, and the versions did not alternate. A filter of keys
for each query batch was not built, since most queries are exposed.

## At full size

The five-hour incident's summary took [15.1 s, and 44.5 s with `exposed`](../docs/performance.md#repairs-under-load). The targets are 3 and 20 s. These are the seconds of each scan:

| scan | typical | slowest of 23 groups | the configuration's group |
|---|---|---|---|
| half of `requests`, on a follower | 0.5-1.5 | | |
| `changes` and `effects`, on the leader | 2.5-3.8 | 5.5 | 14.8 |
| a third of `exposed`, on a follower | 13 | 22 | 23-28 on its replicas |
| the same on a leader, which also carries the live load | 22 | 29 | |

The attack writes `terms_version` back unchanged, so the field is in the table, but untainted. The tracer skips its 33 million reads, and the reports folded each of them on one thread. They
now skip to the next write too, and `exposed` does so for any field. A test bounds the records read. With `IncidentBenchmark` at scale 0.5 in 24 groups, which is a fortieth of the
incident, the busiest group's `changes` fell from 0.19-0.23 to 0.11 CPU seconds, from a warm cache on a busy machine. **The full size has not been timed again.** If that group is now like the
others, the table gives about 6 s and 35 s, which still miss.

## What remains

- `exposed` starts when the other sections are complete, so that it does not delay them. The followers' shares could start after 1.5 s.
- Equal shares wait for the slowest of 72 machines. Smaller shares, taken by whichever replica is free, would need about 15 s in a typical group. Each share now builds its own
  set of members and its own caches.
- In `exposed`, 17% of the samples are lookups in the cache, 12 to 18% reads, and 11 to 20% decoding.
