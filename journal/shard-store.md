# The shard's store

## Problem

The store only caches the log. It must never give a wrong value, and must not need an operator after any damage.

## Decision

RocksDB runs with one column family and no write-ahead log. Each batch holds the applied position and an identity
(format version, shard and cluster), so a crash loses a suffix of the writes, and a foreign directory is recognised.
Every error other than a full disk counts as corruption: the shard deletes the store and rebuilds it.

Reopening the database after a failed write was considered and rejected. It drops the memtable while the shard believes
that those writes are stored, so reads would return old values. RocksDB's own recovery keeps the memtable.

## A full disk

One manual run each, writing 700 values of 100 KB to a 100 MiB tmpfs, and freeing space 3 s after the first error:

| the disk is full | writes fail for | values readable afterwards |
|---|---|---|
| at a memtable flush | about 5 s; RocksDB resumes by itself | 700 |
| before the first write | 3 s; the next write creates the database | 700 |

No automated test covers this, because it needs a mount.
