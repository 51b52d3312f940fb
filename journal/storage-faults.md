# Storage faults

## Problem

Injected system call errors showed that the storage code took an I/O error for corruption and deleted intact data, repeated a failed
fsync, and trusted a history page for an hour after verifying it. No test could fail a system call or cut power.

## Telling an I/O error from corruption

The reader of Ratis throws a plain `IOException` for both, so the log is read whole and decoded in memory. Elsewhere only a typed
exception means corruption. `Files.exists` and `Files.isDirectory` return false on an error: a failed `stat` made the checkpoints look
absent, and the log that followed them useless. Deciding by the checkpoint's SHA-256 digests needs no types, but reads the whole history
after every failed start, so it was rejected.

## After a failed fsync

| option | verdict |
|---|---|
| Exit, as PostgreSQL does | The next process reads the same clean, unwritten pages. |
| Cut the log at the last flushed index | A new process does not know that index. |
| Copy the open segment | Needs 8 MiB, and a replica with a full disk must still report its last entry. |
| Write the verified bytes again in place, at each start | Chosen. A torn write of identical bytes is harmless. |

The same can happen to a directory's entries, and the fault-injecting file system now models that. So each start renames the segments and the checkpoint away and
back, and a directory whose creation was not fsynced is deleted again. Directories above the replica's are not covered.

Ratis never fsyncs its directory. Its flush hook now does, once per segment, for one `access` call per flush.

## Verifying every read of the history

Each read copies its block into a cache of the thread, and verifies the copy. `HistoryBenchmark` with 5 million steps, all variants at the
same time, once, on 32 cores at a load average of about 49; CPU nanoseconds, best of 4 passes:

| block | bytes per step | request's writes | field's records | absent field |
|---|---|---|---|---|
| 4 KiB, verified once (before) | 124.1 | 944 | 1,772 | 290 |
| 4 KiB | 124.1 | 1,050 | 4,994 | 770 |
| 256 bytes | 125.9 | 1,224 | 2,772 | 478 |
| 128 bytes (chosen) | 127.9 | 1,035 | 2,842 | 483 |
| 64 bytes | 131.7 | 1,210 | 2,504 | 381 |

`TracerBenchmark -Dprofile=full -DwarmUp=true DIRECTORY 4 3000000 0 2 2 2`, CPU seconds of the second and third trace, at a load average
of 26 to 39:

| variant | JVMs | CPU seconds |
|---|---|---|
| verified once (before) | 3 | 16.4-18.3 |
| 256 bytes | 1 | 28.4-30.3 |
| 128 bytes | 2 | 22.9-24.9 |
| and 5 prefetching loads per record instead of 9 | 2 | 21.4-24.0 |
| and a constant block size, 512 cached blocks, no copy past the record (chosen) | 1 | 21.6-21.7 |
| the same code on files of version 1 | 1 | 38.1-39.2 |

So the tracer pays about a quarter more CPU. A block costs about 25 ns, half of it for the CRC32C. A cache of 512 blocks instead of 64
gained nothing by itself. Not tried: a checksum fused with the copy, and one checksum per record.

## The fault-injecting file system

`LD_PRELOAD` would reach RocksDB too, but needs a C compiler in every build. An interface of our own would miss Ratis. The `faults` module
replaces the JVM's default file system instead, on Lucene's delegating classes. RocksDB gets its errors from file names that are taken.
The exhaustive test found a defect in the new code: `Files.createDirectories` reports a failed `stat` as `FileAlreadyExistsException`,
which the quarantine took for a finished link.
