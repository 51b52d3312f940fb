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

## What remains

The summary runs the tracer's `FoldState`, `EventBlock` and `Counter` again, on pages that the trace has cached. It reads 4% of the trace's bytes,
but takes as much CPU time: 13 s against 14 s. The busiest group takes 0.8-1.3 CPU seconds, which extrapolates to 7-11 for 2 million members.
That is 2-3 s on four cores, before the shards check their rules and before compilation, so 3 s is doubtful there. `exposed` extrapolates to about
170 CPU seconds in the busiest group, or over 40 s on four cores. Its profile is flat: 34% finding keys, 20% decoding, 18% bitmaps, 10% reading.

We designed, and did not build, copying the compensations from the live tracer. It would save an estimated half of the summary's CPU time. The
tracer keeps neither real values nor who read which field, so it would need two more columns. It also does not exist after a commit, so the
replay would stay as a second path, with other counts for the top fields. A filter of keys for each query batch would not speed up `exposed`,
since most queries are exposed. The followers' cores are idle, and are the next thing to use.

## A second attempt at `exposed`

This section is model-written. The goal was a third of the time. **It is missed: the scan's CPU time fell by a tenth.**

`IncidentBenchmark generate DIRECTORY 0.25 cluster.log_groups=4` has 43.9 million reads in 94,500 query batches, and 4.0 million exposed queries. `summarize DIRECTORY 3 warm warm` ran on three cores
of a saturated machine. The table has the second run of each JVM, and the versions alternated.

| CPU seconds of `exposed` | runs |
|---|---|
| before | 16.4, 16.1, 15.7 |
| with the first four changes below | 14.5, 16.0, 13.9 |

| change | share of the samples, before and after |
|---|---|
| Ids are collected in lists, behind a filter of recent ones, and sorted into bitmaps once. Each insertion had searched and shifted an array. | 18%, 13% |
| A read first tries the version that the previous read of its key had. | 13%, under 7% |
| One zstd context for a task, not for each batch | 5%, 0 |
| Columns of integers are decoded in one loop. | no visible gain |
| Folds skip reads up to the next write: `exposed` always, and `changes` while the field is untainted. | Not timed. It concerns a field that an attack writes back unchanged, which has 33 million reads in the full incident. A test bounds the records read. |

No change was timed alone, since each is smaller than the noise between runs.

**Wrong guess:** that removing the three largest entries of the profile, 36% together, would gain as much. Their cache misses moved to the code beside them.

**The profile is flat,** at 320 ns per read: finding the key and its versions 32%, decoding columns 20%, decompressing the log's pages 16%, decompressing the batches 13%, and ids 13%.
The two decompressions alone take nearly the third that was the goal, so no scan of this format reaches it.

| redesign | verdict |
|---|---|
| Store the query batches apart from the log's pages. They are 313 MB of a history of 3.0 GB, but a cold scan reads 1.5 GB. | It would save the 16%, and most of the disk reads. Not built. |
| A filter of keys or field names in each batch | Three quarters of the queries are exposed, so few batches could be skipped. Not built. |
| Scan a third on each replica, as `507e7431` did | No gain on one machine, whose cores the four leaders already fill. Up to a factor of 3 on separate machines. Not ported. |

`requests` and `changes` take 2.4 and 4.3 CPU seconds in a JVM's first run, and 0.8 and 1.6 in its second. So two thirds of a first summary is compilation and cold code.

## Warming up the scans

On a halved `incident-local.yaml` and 32 idle cores, the summary's own threads took 3 to 5 CPU seconds of its 2.6 s, and the log nodes' optimizing compilers 21 to 24, in
[both versions](comparisons-with-0.2.md). So a leader now follows the tracer's warm-up with the scans of a summary (`WarmUpSummary`), on the same sampled requests and without shards.

`IncidentBenchmark generate DIRECTORY 0.2 cluster.log_groups=1 'cluster.shards={gateway: 2, ledger: 2}' attack.payout_rates=120` has 26,860 members. `summarize DIRECTORY 4 warm-up cold` ran on four busy cores.
The runs did not alternate, and the benchmark now reads through the node's class of history, as the warm-up does.

| CPU seconds, with the compilers | warm-up | `requests` | `changes` | `exposed` |
|---|---|---|---|---|
| the tracer's warm-up only, two runs | 21.3, 22.8 | 2.7, 2.6 | 4.4, 4.7 | 14.2, 14.3 |
| with the summary's, one run | 27.2 | 1.6 | 2.8 | 9.4 |
| a JVM's second summary, for comparison | | 0.6, 0.7 | 1.5, 2.3 | 10.7, 11.5 |

What stays cold is the rows' JSON, the combining node, and the shards' evaluation. **The goal of a third of the time is still missed.**

| redesign | verdict |
|---|---|
| Skip the timelines of created fields, as the tracer does | A row needs the value, and the write column has only its length. Not built. |
| Start `exposed` with the other sections | It would end up to 2.6 s earlier on 32 cores, and delay the others on a log machine of 4. Not built. |
| Scan on the followers too | As above: no gain on one machine. Not ported. |
