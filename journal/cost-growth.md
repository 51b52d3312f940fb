# How the cost of a repair grows

The goal: ten times more history on untouched fields costs at most 1.3 times as much, also with a cold page cache. The figures
are in [Performance](measurements-to-0.2.md#how-the-cost-grows). The interleaved history is the worst case: nine untouched commands
follow each command of the incident, so members' records are spread over ten times as many pages.

## A wrong first result

The first runs gave 1.6 to 2.0 times with a warm cache. The profile showed `MergingCursor` and `IndexSectionWriter`: the generator
had outrun the merges, and each run reopened that backlog. With the merges finished, it is 1.27 times. What remains is 13 index
runs to probe instead of 9, and cache misses in `SegmentReader.read`, which is the top method in both profiles (13-18%).

With [batch lookups](batch-lookups.md) and the counter path, the medians are 0.70 s against 0.61 s. In CPU time they are 4.25 s against 3.35 s, which is
1.27 times still. A set of runs at a load average of 60 to 75 gave 1.5 times in wall time and 1.3 in CPU time, so there is little margin.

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

### The disk's roofline

A small C program read a 2 GiB file through a mapping, after evicting it, on the 32-core machine. Each row is one run.

| access | rate |
|---|---|
| sequential, by page faults in 8 threads or by `MADV_WILLNEED` | 1.2 to 1.5 GB/s |
| single pages by page faults, with `MADV_RANDOM`: 1 thread, 8 threads | 10,000 and 27,000 pages/s |
| single pages, all announced first with `MADV_WILLNEED` | 49,000 to 54,000 pages/s |

So a random page costs as much as 25 KB in sequence. With a base of about 2.4 s, the target allows 3.1 s, including compilation.

- The interleaved history is now read as 4,600 MiB, which takes 3.2 to 4.0 s in sequence.
- No layout can separate the members' records from the others, because it is chosen before the attack is known. The 105,719 members each
  have a ledger key of their own, and nearly each a listing. Clustered by the hash of the key, those lie on about 200,000 pages: 3.7 s.
  Clustered by request, they lie on a page per member in each group, which is as many.

The target therefore needs a disk with several GB/s, or several hundred thousand reads a second. No clustered layout was built.

### Prefetching from the disk failed

Each variant was a temporary patch. The figures are first traces of new JVMs after eviction, with other work on the machine and its disk.

| variant | base, s | ten times the history, s | MiB read |
|---|---|---|---|
| page faults with the kernel's read-ahead (kept) | 2.7, 2.1, 2.5 | 5.9, 7.0, 6.7 | 4,610 |
| 4 more threads read all data files from the start, to overlap the disk with compilation and tracing | 2.1, 2.1, 2.5 | 6.9, 6.2, 6.3 | 4,600 |
| `MADV_HUGEPAGE` on every mapping | 2.5, 2.3, 2.9 | 9.8, 4.7, 10.8 | 4,620 |
| `MADV_RANDOM` on data files, and `MADV_WILLNEED` for exactly the pages of each batch of 64 records | 3.9 | 14.0 | 2,980 |

**Wrong guess:** that the needed pages are a small share. The exact variant still read almost two thirds of the bytes, in small requests.
Overlap gained nothing that the noise does not hide: eight tracer threads that each fault 8 MiB already keep the disk busy.

### Older history

`-Dolder=4500000` puts the same amount before the attack. Its data files are not read, and it costs nothing that we can measure, warm or cold.
In that history, the largest index run ends just before the attack. If a merge has joined older postings with the incident's, a cold lookup
by field also reads that run's larger section. That case was not measured.

## Dirty fields

Nine more additions per command, to the balances and to the one counter, are 9 million more records on dirty fields. They took 1.3 s
and about 3.9 CPU-seconds more. One thread folds the counter, so that bounds the time: about 0.28 µs per record.

With [counters](tracer-counters.md) they take 0.54 s and 2.8 CPU-seconds more, on all threads and without memory.

## The chain

A link costs 0.6-0.7 ms: a message to the other group's leader, a hand-off to a tracer thread and back, and a report to the coordinator.
On a machine at a load average of 60 to 145, the same chain took 37.6 s, because each link waits for a core several times.

Version 0.1.0 took 13.9 s (11.5-14.5) on an idle machine. After the work on counters it took 16.3 s at a load average of about 20, and 26.3 s at
more than 40, in one run each. Those runs cannot tell a regression from the load.

Each link also cost a Raft entry in both groups to save its member, a feed chunk with the shard's reply, and two reports. In the first round,
`TraceRun` now does those at most every 10 ms. Later rounds are not delayed, because the hold depends on them. Tasks also keep their history
readers, and only clear the cache of large records. The times are seconds for 20,000 links, with new JVMs.

| cores | before | with both changes |
|---|---|---|
| 24 idle ones | 13.8, 15.0, 14.5 | 10.4, 10.6, 10.4 |
| those and 6 saturated ones | 30.1, 27.9, 35.8 | 23.0, 19.3, 25.2 |

**Wrong guess:** that creating readers in every phase slowed the chain. Keeping them alone gave 15.2 and 13.9 s, against 14.7 and 15.4 s, beside other work.

A link still takes 0.5 ms, against a roofline of about 0.1 ms. It wakes the peer's event loop, a tracer thread and that loop again. We have no profile
of the rest. Tracing small inputs on the event loop would save two wake-ups. It was not built, because one member can have 100,000 fields or
a record on a cold disk, which would stall the group's appends.
