# Repairing corrupt pages

## The problem

One corrupt page discarded a replica, which needed both peers intact. Two replicas with different corrupt pages never recovered.

## Options

| option | verdict |
|---|---|
| Copy a block from a peer | Only data files are equal on all replicas. Index runs and RocksDB's files depend on the timing of merges. |
| Rebuild a derived file | A full index run would take an estimated 20 minutes, during which a repair waits. The base states are not derived. |
| **Local parity, computed with each file's digest** | Chosen. It costs 0.9% of a large file, knows no format, needs no peer, and the read that met the page goes on. |
| **A file by digest, or else a newer checkpoint, from a peer** | Chosen for what parity cannot restore. The Raft log and the vote stay, so two replicas may do it at once. |
| **Entries of the Raft log from the peers' files** | Chosen for the log, whose open segment changes. A later matching checksum proves the entries, by log matching. |

Data files were merged by size, so one different checkpoint made all later files differ. They are now merged into aligned ranges.
Index runs, 39% of the bytes, [followed later](equal-index-runs.md).

## What failed

- Closing Ratis hung in 1 of 48 seeds. The first guess, its apply thread, is a real way to hang, but had not failed in that run. The close holds the
  log's lock while it joins the cache eviction thread, which waits for that lock. `RatisShutdownTest` forces this order. That run left no stack of the closing thread.
- After five writes of 1 MB and a kill, no replica could open its log. Ratis had grown its read buffer to the entry limit, and lost its stream's mark in
  the preallocated zeros. The limit now exceeds the buffer.
