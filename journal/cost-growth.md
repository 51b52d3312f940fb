# How the cost of a repair grows

The goal: ten times more history on untouched fields costs at most 1.3 times as much, also with a cold page cache. The figures
are in [Performance](../docs/performance.md#how-the-cost-grows). The extra history is the worst case: nine untouched commands
follow each command of the incident, so members' records are spread over ten times as many pages.

## A wrong first result

The first runs gave 1.6 to 2.0 times with a warm cache. The profile showed `MergingCursor` and `IndexSectionWriter`: the generator
had outrun the merges, and each run reopened that backlog. With the merges finished, it is 1.27 times. What remains is 13 index
runs to probe instead of 9, and cache misses in `SegmentReader.read`, which is the top method in both profiles (13-18%).

## The cold cache: missed

| read-ahead | base, s | ten times the history, s | runs |
|---|---|---|---|
| 8 MiB, the machine's default | 2.1-2.4 | 4.3-6.1 | 3 |
| 256 KiB | 2.1 | 9.1 | 1 |
| 16 KiB | 2.7 | 14.4 | 1 |

The guess was that read-ahead wastes the disk on untouched records. Less of it was slower: the wanted records lie a few pages apart,
so one sequential pass over 6.3 GB beats the page faults. The time is that of reading the incident's whole time range.

Only a layout clustered by field would avoid it: index runs that hold the operations themselves. That stores each operation twice, and
the members' own steps, found by request id, would still be spread over time. It was not built. History that is older than the attack is
not read, and costs only index probes ([history-store.md](history-store.md)).

## Dirty fields

Nine more additions per command, to the balances and to the one counter, are 9 million more records on dirty fields. They took 1.3 s
and about 3.9 CPU-seconds more. One thread folds the counter, so that bounds the time: about 0.28 µs per record.

With [counters](tracer-counters.md) they take 0.54 s and 2.8 CPU-seconds more, on all threads and without memory.

## The chain

A link costs 0.6-0.7 ms: a message to the other group's leader, a hand-off to a tracer thread and back, and a report to the coordinator.
On a machine at a load average of 60 to 145, the same chain took 37.6 s, because each link waits for a core several times.
