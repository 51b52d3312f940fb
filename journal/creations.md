# Undoing created fields without their timelines

This entry is model-written.

## Problem

The tracer looked up the timeline of every field that a member had written. Most of those fields are written once and never read, like an order's buyer.
In one group's cold trace, finding timelines was the longest or second longest phase, at 0.27 to 0.56 s of 0.7 to 1.4 s.

## Options

| option | verdict |
|---|---|
| An index of observed fields, with a delta or a conditional restore that the shard resolves | It also covers counters and overwritten values. But a delta cannot tell whether the clean field is absent, rows would need the values before their puts, and a plan's count becomes a bound. Not built. |
| A zone map per field name | One read of one order would disable it for a whole run. Not built. |
| Postings for each later use, in the existing index format | Each add of a counter would be a posting again. Not built. |
| **A filter of revisits in each run, and creations in the write column** | Chosen. The feed, the shard and the counts do not change, so the property tests compare the same compensations as before. |

A field can only be created again after a delete, and a delete is a revisit. So a run's writer decides from one timeline alone, and a merge needs no state.
A memtable is searched for any event. A `MemoryHistory` gives the weakest permitted answer, so the simulator and the property tests take the shortcut wherever it is allowed.

## Results

One machine as one group: `IncidentBenchmark generate DIRECTORY 0.25 cluster.log_groups=1 'cluster.shards={gateway: 2, ledger: 2}' history.distinct_queries=3`, and
`trace DIRECTORY 4 warm-up cold cold cold cold` with `-DforeignMemberFactor=3`. Both variants read the same files, and find 83,586 members and 19,896 fields. They alternated in two JVMs each,
on four cores of a machine with a load average of 40. The figures are those of each JVM's third and fourth trace.

| | without the shortcut | with it |
|---|---|---|
| read, MB | 371 to 391 | 279 to 287 |
| CPU, s | 1.67, 2.43, 2.07, 2.38 | 2.11, 1.47, 1.83, 1.63 |
| seconds | 0.65, 0.98, 1.05, 0.96 | 0.91, 0.58, 0.76, 0.79 |

The reads fall by a quarter. The times overlap, so their gain of about a fifth is uncertain. The cost for sealing and merging was not measured.

## What went wrong

- The first rule allowed only a timeline of one event. `settle` reads its field as absent one step before it creates it, so 6,925 of about 26,000 created fields were still folded, and the reads fell by only a tenth.
- The row first omitted the value's length. `TracerPropertyTest` noticed that the compensation's `realBytes` differed from the preview's.
- In a profile of cold traces, 40% of the samples wait in `MappedFile.loadBlock`, and 8% for the filters of revisits. Prefetching each partition's filter words before it registers its writes
  gained nothing: that phase took 41 to 78 ms, against 39 to 87 without. It was discarded.

## Where the rest goes

| of 290 to 310 MB | MB | what would reduce it |
|---|---|---|
| the write column, read whole | 150 | A column per template, or tracing on three replicas. |
| timelines, read whole | 49 | Deltas and conditional restores: these are mostly counters and overwritten prices. |
| single pages, mostly for about 12,000 lookups of a slot and an entry | about 100 | The same, or a sparse directory instead of the slots. |

None of those was built. At the 2 GB/s of [direct reads](bulk-reads.md#the-roofline), these bytes take 0.15 s. The CPU time on four cores is 0.4 s.

## Later history

Scale 0.012, with 393 members, in the third to fifth trace of a JVM:

| | seconds | read, MB |
|---|---|---|
| no later history | 0.15 to 0.17 | 7 |
| `history.later_commands=2916000`, which is 30 times as much | 0.31 to 0.42 | 29 to 33 |
| the same without the shortcut | 0.35 to 0.41 | 30 to 32 |

That is twice as long, so **the target of 1.5 times is missed**, and the shortcut gains nothing at this size. The growth is in folding and in loading hot fields, from 14 to 136 ms.
Those are probably the surviving `keep_maximum` operations, each of which the shard must repeat. A built-in maximum with a summary per run was not tried.
