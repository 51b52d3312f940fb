# A plan's spill file stopped one log leader after another

**Found by** a model-written test of the memory reservations, on real processes with volumes of 800 MiB.

**Symptom.** The plan of a replay took the leader's disk below the free space at which its replicas stop. That freed the file, and the next leader started the plan again. The status stayed `tracing`.

**Cause.** `MappedSpillFile` failed only when a write did, and the replica stopped before that. [The file's size](spill-file-grows-with-evaluations.md) made it likely.

**Fix.** A log node's spill files leave 128 MiB free, as its buffered responses do. With volumes of 350 MiB, the same plan is refused after 7 s, and no replica stops. With 800 MiB it is planned.
Shards and restores still use the whole disk: a shard cannot refuse the pairing of a committed repair.

**Cost.** One `statvfs` per extent of up to 16 MiB. Below 128 MiB of free space, a repair that must spill is refused, and saved closures stay on the heap.
A replica whose checkpoint has closures that must spill needs that space to start.

**Test.** `MappedSpillFileTest`. `SpillFailureTest` covers the refusal that follows.
