# Tracing a large closure from a cold disk

**Problem.** The one run of the five-hour incident [planned in 27.8 s](incident-benchmark.md#the-run-at-full-size). The target is 2.5 s.

**Result.** The tracers alone, on 24 four-core machines with the full history and no live traffic, went from 13.4 s to between 3.7 and 5.7 s. **That still
misses the target.** A typical group is now busy for 2.0 to 2.7 s, and the slowest machine sets the time.

## How it was measured

- **24 machines.** Each generated one group of `incident.yaml`, with 3 distinct queries, and ran one tracer. A scratch program, which is not in the repository, sent
  the members over TCP. A trace is a JVM's first after `WarmUpTrace`, 4 s after the eviction. Its closure had 1,997,007 to 1,998,991 members, against the
  model's 1,994,775, and no oracle checked it. The machines' speeds differed by a factor of 2, and changed from minute to minute.
- **One machine as one group.** `IncidentBenchmark generate DIRECTORY 0.83 cluster.log_groups=1 'cluster.shards={gateway: 2, ledger: 2}' history.distinct_queries=3`
  writes 8.4 GB with 66,000 members. `-DforeignMemberFactor=23` adds the other groups' members, and `-DevictionDelaySeconds=4` lets the host take the freed
  memory back. These are single traces on 4 cores, so differences below 15% mean little.

| 24 machines | first trace, s | a typical group is busy, s |
|---|---|---|
| before: 2 threads, heap of 4 GiB | 13.4, 12.9, 13.6 | 6.5 |
| now, with the defaults: 4 threads, 4 GiB | 5.1 | 2.9 |
| with a range cache of 1.75 GiB, trap limits of 0 and no thread limit | 4.8 | 2.4 |
| the same with 8 threads | 3.7 | 2.4 |
| the same, reading only runs of 256 MB or more directly, as now; the rows above had 16 MiB | 5.7 | 2.3 |

In the last row one machine was busy for 5.5 s, and the next for 3.5 s.

## The roofline

A C program on two of those machines:

| way to read | MB/s | CPU per 4 KiB, µs |
|---|---|---|
| into the page cache, 128 KiB at a time, in memory that was just freed | 1,400-2,100 | 2-3 |
| **the same in memory that has been free for seconds** | **220-340** | **10-14** |
| 4 KiB at a time into the page cache, in memory that was just freed | 290-350 | 11-13 |
| `O_DIRECT`, 512 KiB at a time, from a file of 1 GiB | 3,600-3,900 | 0.2-0.3 |
| the same from a run of 3.9 GB | 2,000 | 0.6 |
| `O_DIRECT`, 4 KiB, 128 in flight | 440-520 | 3-4 |

The guest reports free pages to its host, so filling the page cache faults in the host. That explains the 190 MB/s of the first run. The local benchmark had
hidden it, because it traced right after the eviction.

A group needs its whole write column, and a page in nearly every region of the timelines of each tainted field name: 0.9 to 1.8 GB, or 0.5 to 0.9 s. It also
needs 4 to 6 CPU seconds, and 2 to 3 more for compilation. Phases hardly overlap the two, so **this layout's bound on four such cores is about 2 s**.

## Changes

| change | evidence | gain |
|---|---|---|
| A tracer has as many threads as cores, up to 8, and a phase follows the thread limit while it runs. | It had the cores minus 2. | not measured alone |
| A fold skips the reads of an untainted field, up to its next write. | The attack writes the unchanged `terms_version` back 60 times, and the fold loaded every read in between. | `load_hot_fields` of that group: 6.7-7.1 s to 0.3-0.7 s |
| From 4,096 members on, the tracer alternates between one sorted pass over all pending members and folding all fields. Timelines are looked up once per batch, in stored order. Dense partitions are read directly. | Each of 32 partitions prefetched its own few fields, and then looked them up again. Arriving members always went before folds, which starved the slowest group. | one group: 3.6 s on 2 threads to 2.5 s on 4, and 6.7 to 4.4 CPU s, but 3.4 GB read instead of 1.0 |
| Direct reads stay on the heap for 15 s, and a pass registers its batches together. | Each wave of members read the column again. | one group: 2.3 to 1.9 s, 2.7 to 1.6 GB. The fee counter's group reads 4.4-8.6 GB with a cache of 0.75 GiB, and 1.9 GB with 1.4. |
| The warm-up has 48 rounds instead of 8. | A first trace still compiled for 3 to 6 s. | Five warm-ups of 8: 4.8 to 3.6 s, one run each, with half the compilation. It now costs 27 CPU s instead of 12. |
| Trap limits of 0 for log nodes, in the large profiles only | | one group's first trace: 7.1 to 5.8 CPU s, and no time |
| The member set has a bucket per 16 s instead of 512 ms. Scattered marked records are read on all threads. | The set was 15% of the CPU, in five dependent cache misses. | on one machine, `add_members` 0.38 to 0.21 s, and `search_marked` 0.14 to 0.05 s |

Without time order, a large closure could be larger. It was not: 1,997,007 to 1,997,508 members, against 1,998,390 and 1,998,991 before.

On a dense, warm history of 318,000 members, a trace took 5.4 CPU s, and 7.9 before; those were a JVM's fifth and third trace, on a busy machine.
`incident-local` in 24 groups took 57 to 63 µs per member in the fifth to seventh trace on four idle cores. Its third trace took 79 µs, and 107 before.

## What failed

| attempt | result |
|---|---|
| Direct reads without the cache, on `incident-local` | 61 to 68 KB per member instead of 12. |
| Direct reads of runs from 16 MiB on | 14.7 KB per member instead of 12.2, for a tenth less CPU. A small run's partition has many field names. |
| A huge page as the buffer of direct reads | No gain: the host limits the disk. |
| Reading a partition whole from one lookup per 24, 48 or 100 KiB | The last two took equally long, and the first a quarter more CPU. The limit is 40 KiB. |
| Lower thresholds of the optimizing compiler | No less compilation during the trace. |

## Not built

These were judged from the profile, which is flat and mostly cache misses: the kernel 21%, folds 22%, the write column 20%, finding timelines 13%, and adding
members 10%. [Later prototypes](repair-redesigns.md) measured the first three, and the chain's redesign.

| idea | why not |
|---|---|
| Followers trace a third of the keys each | The member set and the join do not divide by key, and neither do the reads, since timelines are in the order of another hash. It needs runs that are partitioned by key. |
| Routing members to the groups in which they write | Every partition of the column still has members, and every fold needs the whole set. |
| Zone maps, with compensations that the shard resolves | **The most promising next step.** Fields that are written once are most of the timeline reads and of the first folds. It changes the runs and the feeds, and a plan's count of changed fields would become a bound. |
| Deferring the fields of names that nobody has observed | A trace already takes only 0.1 to 0.3 s longer than its busiest group works. |

10 µs per member is out of reach of this layout: the page cache alone takes 6 to 40 µs for a member's three pages.

## The other targets

On 32 idle cores, in 3 runs each:

| | before | now | target |
|---|---|---|---|
| the chain of 20,000 links, s | 15.8 (10.0-16.4) | 12.4 (11.9-13.8) | 5, **missed** |
| the same with small calls on the event loop | | 11.8 (11.7-12.8) | |
| tracing speed from 2 to 8 groups | 2.3, on log nodes | 2.6, in one JVM | 3.4, **missed** |

**Wrong guess:** that the hand-off to the tracer's thread is a third of a link. Calling the tracer on the event loop gained 5%, within the noise, and was discarded.
On 4 cores, a profile of the two leaders had 12,800 samples in the compilers, 4,100 on the event loops and 1,600 in the tracers, with no hot spot. Reaching 5 s probably
needs fewer hops than links: groups would exchange possible dependencies ahead of the taint, and verify them in batches. That was not built.

`saturated_repair.py` kept 83% of the throughput with the longer phases, in one run of 44 s.
