# The tracer

## Problem

A repair of 2 million requests leaves about 3 s for tracing. Members arrive late and out of order: from other groups,
and because a request that joins at its last step also loses its first. So a field is folded many times, and some fields
have millions of records. A fold from the start for each batch of members is quadratic.

## Design

- Fields are rows of primitive tables, in 32 partitions by key. A phase runs the partitions in parallel and shares nothing.
- A field with few records is read again for each fold. After 40 reads, its events stay in memory as a **timeline** of blocks.
- Each block keeps its state at entry and exit. A late member refolds one block. A later block is skipped if its entry
  is unchanged, and else shifted by its **summary**: the sum of its surviving adds, and the range of entry values for
  which no `at_least` changes. A block with a surviving `get` is refolded, but that adds a member, which pays for it.
- A **horizon** moves through the offsets, and readers join only up to it. Each phase adds about an eighth of the closure,
  so small closures are traced in time order and large ones in parallel batches. Groups do not share a horizon.
- A key remembers the ranges in which every `get_all` is removed, so 100,000 dirty fields do not each visit every reader.

## Measurements

`TracerBenchmark DIRECTORY 2 10000000 6000 8 16 8 4 2 1`, in `dev.untaint.benchmarks.micro`: 2 groups in one JVM with
an 8 GiB heap, on the segment store with a warm page cache. Of 10 million commands with 10 steps each, 2,006,879 are members,
and 4,592,399 fields are dirty. Every command adds to one dirty counter. The time includes encoding the feeds.

The machine was a 32-core EPYC VM under other load (load average 18 to 45), and each figure is a single run after one
warm-up run. The same code took 7.1 to 9.2 s with 8 threads, so smaller differences in wall time mean nothing.

| threads per group | seconds | CPU seconds | call p50 / p99, ms | late member, median ms |
|---|---|---|---|---|
| 1 | 28.1 | 56 | 9 / 45 | 0.8 |
| 2 | 17.7 | 63 | 12 / 69 | 1.0 |
| 4 | 10.0 | 63 | 13 / 68 | 1.1 |
| 8 | 7.1 | 64 | 17 / 89 | 1.6 |
| 16 | 4.9 | 63 | 13 / 91 | 0.9 |

The larger tracer holds 892 MiB. A round over 1,000 new records per group takes 3 to 5 ms. The warm-up run takes 8.7 to
12.6 s with 8 threads: it also compiles, verifies page checksums, and competes with the store's merges.

Each optimisation alone, with 8 threads per group. A critical path is the sum over phases of the busiest thread's CPU
time, which other load distorts less than wall time.

| optimisation | without | with |
|---|---|---|
| block summaries | late member 424 ms | 1 ms |
| summarizing large blocks as they are folded, and 4,096 events per block, not 1,024 | first late member 221 ms, median 4.4 ms | 4.7 ms, 1.0 ms |
| transient timelines for small fields | 1,911 MiB, 86 CPU s, 1,104 ms of collections | 892 MiB, 60 to 64 CPU s, 220 to 360 ms |
| retained timelines stop at the horizon, and the largest partition starts first | critical path of the counter's group: sweep 2.4 s, registration 3.0 s | 1.4 s, 2.3 s |
| loading a hot field on all threads | 10.4 s | 7.1 to 9.2 s |
| the horizon | 11.3 s | 7.1 to 9.2 s |
| one lookup for the new fields of a key | registration 33.4 CPU s | 30.7 CPU s |
| transparent huge pages for the heap (not adopted) | 60 to 61 CPU s | 59 to 67 CPU s |

With 20 million commands that are all members (43 million fields, 20 million effects), 24 threads in all and 8 GiB of heap per group:

| groups | seconds, without warm-up | largest tracer, by its own estimate |
|---|---|---|
| 2 | 58 | 5,974 MiB |
| 4 | 68 | 3,700 MiB |

The run with 2 groups ended with 12,345 MiB of heap for both, so the estimate holds. Its collector pauses were 6 ms at the
median and 114 ms at most. The budget is 60% of the heap, so nodes with 8 GiB refuse this closure with 2 groups, and take it with 4.

That missed the target of 3 s. The roofline assumed 26 million accesses of 1 µs, and this history needs about twice as many.

## Tamberlo's history

The synthetic history has the wrong profile. Its members write one field per key, mostly on keys with a few records, and cost 31 µs each.
`TracerBenchmark -Dprofile=full` runs Tamberlo's own handlers and workload instead, without a cluster. With 3 million commands, 635,000
are members and cost 63 µs each. They write 4.7 steps each, most with several fields on a seller's key. Each also dirties a supporting
service's counter, which has many more records than members. A trace reads 17 million records: 8.9 million for counters, 5.2 million for
timelines, and the rest for the members' steps.

### Each change

`TracerBenchmark -Dprofile=full DIRECTORY 4 3000000 0 2 2 2`: CPU seconds of the process in the second and later traces. The machine had a
load average of 45 to 160, which inflates them, and the same code varied by 30%. Each row includes those above it.

| change | CPU s | largest tracer |
|---|---|---|
| none | 39, 41, 43, 51 | 329 MiB |
| [counters](tracer-counters.md), and handing a member's writes to its partition instead of reading the step again | 32, 37 | 263 MiB |
| prefetching 64 records at a time, and the store's batch lookup of members | 24, 29 | 263 MiB |
| a timeline's values and operations stay encoded, instead of five objects for each operation | 21, 22, 22, 23, 26, 26, 27, 28, 30 | 172 MiB |

Three alternating runs of the old and the final code, on 8 pinned cores of the busy machine:

| trace | before, CPU s | after, CPU s |
|---|---|---|
| a JVM's first; after the warm-up in the final code | 69.9, 57.1, 56.1 | 31.3, 30.2, 32.6 |
| its second | 46.2, 48.8, 49.3 | 23.5, 21.5, 23.8 |

The profile is now flat: touching records 16%, index lookups 19%, copying 6%, the member set 6%.
Prefetching had [failed before](many-machines.md); this one loads 64 records in a loop that does nothing else.

On 24 real groups, the first round for 2.3 million members took 3.7 s with these changes and [the warm-up](tracer-warm-up.md), and 5.2 to
7.9 s before. That is one run, with other changes to the repair in it.

Not tried:

- Reading a record once for all fields of its key. That would save 3.3 of the 17 million reads.
- A sequential scan in place of lookups, when a trace reads a large part of the history.

## A second attempt at the first round

The aim was to halve the CPU time on Tamberlo's history. **It failed:** the gain is 4 to 9% in warm traces, and within the noise in a JVM's first.

**The roofline.** In one run of a C loop over 1 GiB on the busy machine, a dependent load took 436 ns, an independent one 20 ns, and a sequential
pass 12 GB/s. A trace reads 17 million records of about 2 cache lines, and does 0.85 million field lookups and 2.5 million member lookups. That is
about 55 million lines: 1.1 s if all misses overlap. With an estimated 50 ns to parse a record, the roofline is 2 s, against the measured 17.

The variants of a series ran at the same time on 16 cores. Each figure is the median CPU time of a JVM's traces from the third on.
Differences below about 3% are noise.

| change | traces | without, s | with, s | kept |
|---|---|---|---|---|
| prefetch the slots, rows and names of the field table, for a buffer of members' writes | 4 | 19.1 | 18.3 | yes |
| prefetch the filter, radix slot, block entry and block for 64 new fields | 4 | 19.5 | 19.1 | yes |
| the same on the synthetic history, 8 groups | 4 | 20.6 | 20.0 | |
| find a record's file in a table of 1,024 slots before the binary search | 10 | 18.4 | 18.0 | yes |
| add `get` and `add` events without decoding them, and skip the member lookup after a field's last tainted write | 4 | 19.4 | 19.5 | the first part |
| prefetch the member set for 64 records, instead of that skip | 12 | 16.9 | 16.7 | yes |
| prefetch the counters of a buffer of writes | 12 | 16.7 | 16.6 | no |
| load the oldest pending members first, across batches (commit `117664a`) | 10 | 17.9 | 18.0 | no |
| decode LEB128 from one word, without branches | 4 | 20.1 | 19.4 | no: its samples in the profile did not fall |
| narrow the horizon while tasks exhaust their budget; on 90% of the history | 6 | 16.5 | 17.6 | no |
| twice the members and four times the work per phase | 10 | 18.0 | 17.9 | no |
| retain a timeline after 12 reads, and start with pages of 32 | 10 | 18.0 | 17.8 | no |
| copy 96 bytes of a frame first, not 128 | 10 | 18.0 | 18.4 | no |
| all that were kept | 12 | 18.3 | 16.7 | |

**Wrong guess:** that a prefetch would remove most of what the profile charged to a lookup. The prefetch loops took over most of those samples.
No method has more than 8% of them. Members arrive spread over the whole history, so nearly every structure is cold at each access.

Halving probably needs one sequential pass in time order, with a horizon that all groups share. That was not built.

## Catching up

The benchmark timed only short later rounds. With `-DcatchUpPercent=10`, **a round over a tenth of the history cost as much as the first
round over the rest.** A first round of 42 s at peak load leaves such a tail.

| change, each with those above it | CPU s without | with | traces |
|---|---|---|---|
| scan the whole tail before folding, instead of folding after each page of 8,192 records; with the prefetch of the field table | 16.3 | 8.7 | 2 |
| scan without decoding, and queue fields by their hash alone, prefetched and on all threads | 8.6 | 5.8 | 6 |

The first round spends 1.7 s on as much history. Each touched field still needs an index lookup and a new compensation, and one thread
parses the tail. A round of 1,000 records takes about 10 ms with and without these changes.

## Memory

Each tracer had a budget of 60% of the heap, but a node runs up to three plans, a repair and its containments, and a plan's report builds
a further tracer without any budget. They now share one budget.

A test with real processes has 1,500 fields of 64 KiB, three concurrent plans, and heaps of 320 and 768 MiB. There were further ways to exhaust them:

- A phase was bounded in records, so it could load gigabytes of large values before the budget was checked. Bytes now count as work.
- With that fixed, the node still died. We blamed its own caches, and made the budget leave 512 MiB. With 768 MiB it died again.
- The cause was that each of a tracer's 56 readers cached up to 32 MiB of large records. A task now clears its reader's cache when it ends.
- Then all three plans were refused, although two fit: the refused one still counted while its message was built. It now leaves the budget first.

With 768 MiB, two plans now complete and the third is refused by name. With 320 MiB, all are refused. No node dies.

A task copies about 1 MiB of members' effects per phase, and leaves the rest to later phases. The search for exposed queries still has a
cache beside the budget.

`explosion.yaml` at a twentieth of its size has 1.27 million members. The largest of 4 tracers holds 257 MiB (368 before), and the four
estimates sum to 832 MiB for 819 MiB of live heap. Twenty times that is about the budget of an 8 GiB heap, so a tracer near its budget now
evicts the events of folded blocks, and keeps their summaries. **Evicting from half of the budget failed:** it saved 14% of the memory for
40% more CPU, because late members made it read the same blocks again. It now starts at seven eighths.

That closure also showed 22 million folded events for a field with 630,000 records. A member's `set` made its block unfit for a summary, so
each late member refolded all later blocks. A summary now has the range of values for which such a `set` would end the taint.

## Wrong guesses

- Summaries were computed at their first use. Once folds stopped at the horizon, that first use moved into the fenced
  round. The median hid it; the benchmark now prints the maximum too.
- Two values per field are not enough when repairs overlap. The clean value can equal the recorded one by coincidence, and
  still differ from the value without the earlier repair. The property tests found it, and the fold has a third value.
- A member's write of the value that the field has anyway counted as taint. With an earlier repair's operation on the field,
  that added requests without a reason. Such a write now ends the taint, which also stops the fold of an unchanged hot field.
- Members that arrived before the first end offset were looked up in an empty history, and never again.
