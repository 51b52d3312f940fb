# The history store

## Problem

A repair of 2 million requests makes about 20 million lookups and record reads. Every step is also indexed on three
replicas, all day, within 12% of the untracked CPU cost and 64 bytes per call.

All numbers come from `HistoryBenchmark`: 10 million synthetic steps, about 5 postings each, on a 32-core AMD EPYC VM with
a load average of 35 to 130 from other work. They are thread CPU times. The same code varied by up to 35% between runs,
so versions were run side by side, and small differences mean nothing.

## RocksDB against segments

The commit "Compare the segment store with a history on RocksDB" has the same interface on RocksDB: an entry per record
and per posting, no write-ahead log, LZ4, prefix Bloom filters, a 4 GiB block cache and a reused iterator. It has no
deletion of expired records, and was not tuned further. "Remove the history on RocksDB" follows it.

| | RocksDB | segments, first version | segments, now |
|---|---|---|---|
| append, µs per step | 14.4-16.4 | 0.52-0.54 | 0.54-0.59 |
| all threads, µs per step | 24-27 | 2.6-3.1 | 1.9-2.2 (append, sealer and mergers) |
| bytes per step | 114 | 123 | 124 |
| a request's writes (1.6 records), µs | 13.4 | 0.9-1.3 | 1.1-1.3 |
| a field's next records (1.7 records), µs | 23.2 | 2.5-2.8 | 2.1-2.4 |
| an absent field, µs | 3.7 | 0.35-0.43 | 0.2-0.4 |

Segments win by about 10 times on lookups and 27 times on the event loop. **Wrong guess:** the design expected them to
win on bytes too. RocksDB's compressed blocks are 8% smaller than uncompressed records with compact indexes. We keep
records uncompressed, because a random read would otherwise decompress a block. At 1.3 steps per command call, 20%
commands and 15 bytes per query read, 124 bytes per step come to 44 per call. That is arithmetic, not a measurement.

## Each change by itself

| change | gain | kept |
|---|---|---|
| A stable LSD radix sort instead of fastutil's `radixSort`, which spends its time in quicksort on small buckets | sealer 1,005 to 650 ns per step, and 1,066 to 734 in another pair | yes |
| Explicit byte lengths in posting blocks instead of LEB128 | mergers 1,159 to 992 ns per step; field lookups 2.7 to 2.2 µs; costs 1.6 bytes per step | yes |
| The merge compares keys in a flat array | mergers 867 to 834 ns, within the noise | yes: it needs no more code |
| Touching the found records at the end of a lookup, to overlap their cache misses | none: field lookups 2.2 to 2.8 µs | no |
| Merging 8 runs at a time instead of 4 | mergers 834 to 556 ns per step, but absent fields 296 to 624 ns | no: most of the tracer's field lookups find nothing |

The goal of well under 1 µs for a lookup with its read is met only for requests, at about 0.75 µs per record. A field
costs about 1.4 µs per record. The likely cause is the chain of dependent misses in cache and TLB (filter, radix table,
block table, block, record) on 4 KiB pages. Not tried: lookups of many fields in interleaved stages.
[Batches of requests and huge pages](batch-lookups.md) came later.

## Ten times more history

The same lookups over the newest steps, with nine times as many older steps before them. Cold times are wall times on a
shared disk with 8 MiB of read-ahead, for one request and one field. Each number is one run.

| steps | request, µs | field, µs | cold, µs |
|---|---|---|---|
| 1 million | 1.04 | 1.22 | 2.8 |
| 10 million | 0.69 | 1.32 | 2.7 |
| 3 million | 1.10, 1.10, 0.95 | 1.42, 1.48, 2.00 | 5.3, 3.6, 5.6 |
| 30 million | 1.16, 0.76, 0.82 | 1.71, 2.09, 1.44 | 8.6, 2.8, 3.3 |

The medians stay within 1.2 times. The first cold pair was 1.6 times slower, and the others were faster, so the disk's
noise exceeds the effect. History that is interleaved with the incident was not measured separately, nor a whole repair.

## Decisions made by reasoning

- **Offsets are byte counts**, so there is no table from offsets to positions. This rules out a dictionary of handler
  and field names per file, which we estimate would save a fifth.
- **Data and indexes are separate files.** Indexes need frequent merges, and data only enough to bound the mappings.
- **Request ids are not hashed.** Sorted ids touch neighbouring blocks, and a run's smallest and largest id is its filter.
- **No reference counts on files.** Readers would contend on them. A replaced file is unmapped at once; the JVM makes a
  late reader throw, and the reader retries on the new list of files.
- **Memtables are on the heap**, as a few primitive arrays, so they need no such protocol. They are bounded.
- **Background threads have normal priority.** Java's priorities have no effect on Linux, and a thread that is starved
  by `nice` delays every safepoint of the JVM.

## Unmapping interrupts readers

Readers take no lock, and retry when a merge has unmapped their file. The model test once failed with `ClosedByInterruptException`,
although nothing interrupts its thread. The JVM does: `Arena.close` aborts an access in progress with an asynchronous exception, and that
sets the interrupt status. A loop that closed 1,500 shared arenas under a reader saw it 7 times on JDK 25.0.3. In production it would have
failed the reader's next file operation, or ended the thread that scrubs and expires. The retry now clears the status, and a worker ends
only when it is closed.
