# One import line, or one step in the change feed, ended the log nodes

**Found by** a model-written stress test, on real processes with 512 MiB of heap.

**Symptom.** A line of 15 MB with an array of small objects ended a node, and the command's retries ended the other two. So did one reader of a step with 30 values of 1 MB of U+0001.

**Cause.** An import parsed each line into a tree before any check. The feed built a step's JSON, 180 MB, in the group's leader, and parsed and built it again in the node that was called. Neither bounded its concurrent calls.

**Fix.** Both reserve from [a part of the heap](../memory-reservations.md#admin-calls) first. An import streams its JSON values, and stops at `max_value_bytes`. The feed writes its parts and pages to a file, so a slow client holds no memory.
Beyond 16 MiB a page takes no further shard, and its cursor puts the omitted shards first, so that none starves.

**Cost.** A leader reads up to two parts with changes at a time, and only one with a heap below 1 GiB, since it reserves for the largest record. An import that needs more than a quarter of the heap gets 507. Cursors keep their format.

**A regression.** Imports and feeds first shared one part of the heap. A model-written test then showed that a small import, waiting for a paused shard, gave other services' feeds 503 with 512 MiB.
Imports, reads and copies now each have their own. Only that script checks it.

**Test.** `LargeStateCallsTest`.
