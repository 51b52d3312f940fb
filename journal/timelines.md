# Timelines and the write column

## Problem

The history was an arrival-order log with indexes of offsets. On an incident that is 1% tainted, a cold trace read 94% of it: 134 KB and
305 µs per member. A counter cost one read per record, so a trace grew with all later history.

Figures are from `IncidentBenchmark`, with 24 groups in one JVM, on a 32-core VM at load averages of 17 to 90. Bytes are the kernel's, and
repeat within 3%. CPU times vary by 25% or more.

## Design

[Storage](../docs/storage.md#what-a-repair-reads) has the layout. These choices were made by reasoning, not by comparison:

- **Both structures are sections of the index run.** Checkpoints, expiry, scrubbing and block repair then needed no new code. The price is
  that they share its merge policy.
- **A field's term starts with a hash of its name.** In hash order, each of the 1.7 million fields that a settlement writes once would cost a
  page of its own. Its low 40 bits are the old index's key, so old runs still answer lookups.
- **Templates instead of block compression.** Nearly every page of the write column has a member, so decompressing it would cost about
  10 µs per member.
- **No zone maps, and no new kind of compensation.** Unobserved fields read their timelines, and get absolute compensations as before.
- **Events have no timestamps.** They increase with a key's offsets, so `FieldVersions` finds a timestamp by a binary search.
- **The marked requests are still read from the log.** A selector can match a step that has no row. That was 4 MB of 388.

## What a cold trace reads

At scale 0.4, where 25,168 members are 0.8% of the commands. The parts are the resident pages after a trace, in MB.

| | first version | now |
|---|---|---|
| write column | 313 | 221 |
| timelines: the supporting services' counters | 154 | under 9 |
| timelines: all others | 296 | about 113 |
| filters and hash tables | 47 | 41 |
| log | 4 | 4 |
| all reads, KB per member | 33.2 | 15.4 |

The three changes were measured together, but each affects other rows:

1. Requests' first steps moved to a column of their own, and a row's position became a lower bound per template.
2. A counter takes the stored summary that contains its first tainted write, instead of finding that write in a chunk. If the wider range
   reaches a threshold, it repeats the check exactly.
3. A region of 128 KiB is read whole after 12 requested pages instead of 6, and only page faults start a readahead window.

**Wrong guess:** that half the bytes would halve the CPU. It went from 138-169 to 128-156 µs per member, since there were more, smaller reads.

## Results

| | before | now | target |
|---|---|---|---|
| `incident-local`, 96,045 members, cold: bytes per member | 134 KB | 11.85 KB | 12 KB |
| CPU per member, cold; median of 5 | 305 µs | 104 µs | 10 µs, **missed** |
| CPU per member, warm; median of 3 | 106 µs | 45 µs | |
| seconds, cold | 8.8 | 1.8 | |
| 595 members in 2 groups, with 29 times the steps: seconds, CPU, bytes | | 1.9, 2.4 and 2.7 times | 3 times |
| `CounterBenchmark`: 8.4 million adds in 10.3 GB; the trace only | | 0.22 MB; 0.1 s in a new JVM, then 7 ms | 20 MB, 0.5 s |

"Before" is the earlier measurement of the same profile, in the old step format, and was not repeated side by side.

### Why CPU misses

A profile of cold traces has as many samples in the kernel as in Java.

- A C loop that only requests and touches cold pages of a mapping takes 2.7 µs per page in reads of 128 KiB, and 8.6 to 13.3 µs in reads of
  4 KiB. A member's 2.9 pages therefore cost 8 to 38 µs on this VM before anything is decoded. The target needs fewer bytes, not faster code.
- The Java half is flat: 25% folds and counters, 22% the write column, 16% prefetching timelines, 6% the member sets. Within those, 17% is the
  first load of a mapped block. Each of the 24 groups looks up every member.
- At this scale a prefetch has few fields, because the batches are split over 24 groups of 32 partitions. Blocking faults were a fifth of the
  kernel's half.

Not tried: direct I/O through `io_uring`, routing members to the groups in which they write, and clustering rows by the id's shard.

## Always-on cost

`HistoryBenchmark DIRECTORY 3000000 1000`, both versions at the same time, one run with compilation, in µs of CPU per step:

| | `bc612d4` | now |
|---|---|---|
| append, on the event loop | 0.68 | 0.63 |
| sealer | 0.53 | 2.26 |
| mergers | 0.61 | 1.60 |
| bytes per step | 126 | 150 |

So the history costs 2.5 times the CPU. At 0.26 steps per call and three replicas, that is about 2 µs more per call, of 52. One sealer
thread also limits a group to about 400,000 steps/s. Of its time, deriving and sorting the columns is 32%, writing them 31%, and zstd 15%.

| attempt | result |
|---|---|
| The sealer touches 64 sorted entries before it encodes them. | Writing events fell from 34% of its samples to 23%, of which about 5 points are the sort, which moved. Kept. |
| A merge copies entries and chunks without decoding them. | Timelines fell from 59% of its samples to 47%. Its time did not change beyond the noise. Kept. |

The field and key-scan indexes are gone. The log is compressed 2.1 times on `incident-local`, which has 161 bytes per step in all, and would
have 250 without that. A random read of a record now decompresses 16 KiB, which affects the `requests` list and resubmission; that was not
measured. Huge pages and the prefetches of [batch lookups](batch-lookups.md) no longer matter to the tracer, and those prefetches are removed.

The merge policy left a small run before larger ones for ever, so each lookup probed it. A merge now includes such runs.
