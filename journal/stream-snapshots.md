# A recent snapshot of each stream

## The problem

A wiped shard replayed all its retained writes. With `RebuildBenchmark DIRECTORY 10000 2 20` (500,000 fields), bc612d4 was ready after
3.0-3.2 s at 1 million writes, and after 16.0-17.8 s at 10 million.

## Options

Only the chosen ones were built.

| question | option | verdict |
|---|---|---|
| Who writes it? | The shard uploads its store | It would pass through the Raft log, and cost the shards' CPU. |
| | Sorted files per stream | A second LSM tree to write, and a thousand streams give many small fsyncs. |
| | **A second base store on each replica** | Chosen. Checkpoints, scrubbing and copied streams need no new code, and an old checkpoint's base states are its start. |
| Under continuing writes? | Start again when it changes | What the base states did. A large state would never finish. |
| | Pin a RocksDB snapshot per reader | It needs a timeout, and dies with the leader. |
| | **Take pages of any position, and replay from the lowest** | Chosen. No mutation reads the store, so it is right once the replay passes the highest page. |

## Results

The same benchmark gives 3.3-3.5 s and 2.9-3.3 s, with the JVM's start. The machine had other load, and the two commits did not alternate.

On the generated incident (4.8 and 9.5 million steps in 2 groups), the snapshot thread and RocksDB's took 2.4 µs per step and replica, which is
about half of sealing and merging with timelines. The snapshots were 2.7% and 2.2% of the bytes. Of that thread's samples, 24% were sorting, 21% creating
mutations, 28% RocksDB's batch and memtable, and 13% decoding, so no single change would halve it. [A later change](always-on-cost.md#the-regression-after-bc612d4) removed most of the sorting.

## Left

A stream that has moved away keeps its snapshot in the old group, as it keeps its base state.
