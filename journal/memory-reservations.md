# Memory is reserved in bytes

**Problem.** Bounds were counts, checked afterwards. [Large values](bugs/large-values-end-log-leaders.md), [one import line or one step in the feed](bugs/large-state-calls-end-log-nodes.md) ended nodes, and durable work did so again after each restart.

## The replay engine

Each partition has an account in the node's budget (`EngineMemory`). It reserves a large record before it decodes it, and settles after each node, message and evaluation. So the error is one step per thread, and not one round per partition.
An array counts with the unusable rest of its G1 region: a value of 530 KB takes 1 MiB of a heap below 2 GiB.

| option for calls that wait | verdict |
|---|---|
| Admit fewer calls to the time window, by bytes | Not built. A small query's suspect leads to a large caller, so the size is unknown at admission. |
| Leave messages in the inbox while memory is short | Not built. A call can wait for one of those messages, so it needs an escape, and across groups that escape admits everything. |
| **Encode every call that is not at an executor** | Chosen. Nothing waits for memory, so nothing can deadlock. It happens only if half of the budget is in use, or a partition has twice the whole cache. |

Evaluations wait only for what ends by itself: the executors' tasks, the shards' revisions, and the batches that other engines have not taken. One call of the engine produces at most half a cache of those.

The first version still failed its test. Items of 200 bytes had results of 100 KB, which arrived together. Each item now counts with the mean of recent results, starting from a sixteenth of the window.
The tiny result of a handler's check then shrank that estimate, so it is ignored. A sudden change of size can still bring 12 MiB per outstanding task at once. That is reserved only when the engine takes it, and can cause a refusal.

## Admin calls

Imports and feeds each have a fixed part of the heap (`CallMemory`), beside the repairs' budget. In one pool, an import could take the bytes for whose lack a repair is then cancelled, and a large replay would stop all feeds.

## Work that ends nodes

An estimate can be wrong, so a log group refuses a computation during which its nodes have run out of heap twice.

| how a node knows | verdict |
|---|---|
| A marker that a clean end deletes | It counts kills and power losses, which a repair must outlast. |
| A marker when the heap is nearly full | A single large allocation outruns the notification. |
| Catch the error | It can reach any thread, including those of the replicated log. |
| **`-XX:OnOutOfMemoryError` appends the active work to a file** | Chosen. It is exact about the cause of the exit. |

Nodes send their records to their group twice a second, so a node that has not crashed itself also refuses. It learns nothing from a node that stays down. All computations that had not caught up are blamed, which is why one crash is not enough.
A kill by the kernel for a lack of memory is not recorded. Shards have no such limit: a committed repair's keys cannot be served without its sweep.

## Measurements

All are from 4 cores of a machine with a load average of 55 to 90.

`ReplayBenchmark DIRECTORY 2 6 medium history.commands=100000` ran twice on `90533bd5` and its parent, at the same time on the same cores. Without each first repetition, the engines took 116 s of CPU before, and 122 s after.
Single repetitions vary by 20%, so a cost of 5% is neither shown nor excluded. Alternating runs took 4.0 to 5.1 s before, and 3.9 to 6.9 s after.

A model-written script ran the searches, lists, export and feed, and then a removal, its resubmit and revert, a replay, its revert and a containment. Shards had 512 MiB. It checked states and exits, and not values. No process exited.

| requests | log heap | result |
|---|---|---|
| 5, each with a step of 30 MB | 700 MiB | The removal is done. Its resubmit and its revert are refused for the budget. |
| 30, each with 2 MB of payload and a value of 900 KB | 700 MiB | The removal and the resubmit are done. The revert is refused for the budget. |
| 12, with a callee's input of 7.9 MB; with a child's of 1.4 MB | 700 MiB | All are done. The larger calls stop at the limit of a rerun. |
| 12, with a payload of 8 MB on one key | 700 MiB | The first three are done, after 30 to 60 s of staging. The replay had not ended when the script timed out. |
| 3, with 99,000 fields each | 700 MiB | The resubmit had not ended after 80 s: the cache of large records evicted the step for each field. That cache now evicts by use, and grows while memory is free. |
| the same, after that change | 4 GiB | All are done, with plans of up to 17 s. |

With 512 MiB, a shard paired 600,000 effects of one key, in a replay of 57 s.

## What is left

- **Each replay needs memory for the earlier replays of its keys.** Their revisions now spill. But `CallStore.loadRevisions` still creates every revised call of a key, and places its steps in the nodes of all its fields, with their values.
  So a containment of 240 small requests needed over 512 MiB for values of 900 KB in a field that it never reads. [That is fixed](bugs/replay-needs-values-of-unrelated-fields.md) for such a field. Superseded revisions stay in the arena, which frees nothing.
- Chunks with payloads of 8 MB are staged at a few MB/s, also with 4 GiB. Probably `SendWindow` repeats them, since its 300 ms ignore their size.
- A field's nodes keep their values on the heap. `Value.Bytes` would need a form that refers to a record or to the arena.
- A removal that reaches back before a replay's commit runs on the engine, at 2.8 KB per member.
