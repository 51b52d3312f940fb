# The slowest admin calls

Both were measured on `AppendBenchmark CLUSTER_FILE GROUP 1000000 15000` in two groups: 514,859 members, 1,455,182 changed fields and
499,859 effects. All nodes shared one 32-core machine with other work, at a load average of 100 to 190, so only large differences count.

## A whole summary

**Problem.** It took 40 to 120 s for 2 million members.

A leader's profile is flat: 52% of its samples replay the closure for `changes`, 18% read the members, 16% replay it again for `exposed`, and
no method has over 8%. The gap was waiting. One thread sent a shard a batch and waited for the answer, each silent shard cost 5 s in turn, and
the three sections ran one after the other.

Now each shard has one batch in flight while the replay goes on, silent shards time out together, and `requests` runs beside `changes`.
The three went in together, and have no gains of their own.

| seconds until the summary is complete | before | after |
|---|---|---|
| all 70 shards down; "before" is an older build | 124 | 72 |
| shards running, first summary of the JVMs | 46 | 23 |
| shards running, second summary | 28 | 25 |

With running shards, the summaries were identical. What remained was CPU: 10 to 15 s for a warm leader's replay on one thread.

### Without a tracer, in parallel

The summary still took three times as long as the repair of a closure four times its size. The flat profile had hidden three structural costs:

- A report rebuilt a frozen tracer, which folds every field, only to get the table of fields, and then folded each again. `WrittenFields`
  builds that table alone.
- One thread did everything, to protect live traffic. The tracer's [paced pool](repair-pacing.md) is meant for that, and also uses idle cores.
- The coordinator parsed every row, and serialized it again under one lock. It now copies the lines of `RowBlock`s.

The three went in together, and have no gains of their own. These are medians and ranges of 3 alternating runs on a quiet machine, with the
clusters and the command of "Whole reports" in `docs/performance.md` of `bc612d4`, which has the ranges of "after".

| seconds | synthetic: `7ebb4c7` | after | Tamberlo: `7ebb4c7` | after |
|---|---|---|---|---|
| first summary | 18.2 (17.1-18.6) | 8.1 | 27.4 (26.0-28.9) | 10.9 |
| second summary | 15.4 (15.4-17.2) | 6.2 | 24.3 (22.7-24.6) | 6.9 |
| `undone` | 3.1 (3.0-3.2) | 1.6 | 2.7 (2.5-2.7) | 1.6 |
| `changes` | 13.8 (13.5-14.6) | 1.9 | 0.58 (0.55-0.58) | 0.75, slower |
| `effects` | 11.5 (11.2-13.2) | 3.1 | 0.58 (0.48-0.65) | 0.82, slower |
| `exposed` | 4.5 (4.1-4.7) | 1.6 | 12.7 (11.7-12.7) | 2.5 |
| CPU of the six log nodes, for all calls | 290 (278-317) | 152 (144-177) | 287 (257-296) | 195 (181-207) |

Every list had the same checksum in all six runs. In the one pair of runs whose summaries we compared, they differed only in ties among the top
fields, which names now decide.

- A committed repair's lists became 0.2 s slower. They still use one thread, which now also compresses the rows and encodes each record for its size.
- The first version kept the exposed queries' LRU cache behind one lock, which took 12 of the scan's 57 CPU seconds in a profile, and created
  a JSON generator per row, in 16 more. Second-chance eviction and a generator per block replaced them. That version was timed only on a busy machine.
- Not tried: loading a hot key's records in parallel, as the tracer does, and ranking the top fields of a committed repair without folding every field.

### Reports beyond the memory budget

The documented 507 could not reach a client. A group sends its headers before it scans, so its refusal only broke the connection: with
160 MiB heaps, `exposed` answered 503 with a parser's message, and the summary never became ready. The refusal is now a block in the body.
The cache of versions, and the coordinator's sets of ids for `requests`, `undone`, `exposed` and the worklist, were not in the budget at all.

We restarted log nodes with small heaps and asked for several lists at once, one run each. No node exited. Each call was answered or got 507,
except one stream that was cut off, and each plan that did not fit was cancelled with the reason.

| data | heap, MiB |
|---|---|
| the Tamberlo repair above | 160, 256 |
| the synthetic plan above, which was traced again and cancelled, so its lists got 503 and then 409 | 640 |
| 4 keys with 100,000 fields; a key with 100 values of 1 MB; 100 effects of 1 MB; each as a finished repair and as a plan | 256, 700 |

## Explaining a field

**Problem.** It read the field's writes backward until one was a member's: 4 s for 10 million.

A time budget with a cursor would bound each call, but not the wait for the answer, and every client would need to follow the cursor.
Instead the search turns around after 16,384 writes, and reads the members' writes through the request index. Its work is then bounded by
the closure. With one member that is a million writes old, four calls took 947, 368, 284 and 199 ms. The worst case, a large closure whose
last write of a hot field is old, was not measured.
