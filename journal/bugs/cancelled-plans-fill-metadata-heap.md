# Cancelled plans ended all metadata nodes

**Found by** the model-written report `stress`. After 21 cancelled plans with 250,000 trace ids each, all three nodes ran out of 512 MiB, and again at each restart.

**Cause.** The replicated state kept the whole selector of 1,000 cancelled repairs and of every finished one, and nothing bounded those of open repairs.

**Fix.** A repair that has ended keeps only the counts of long lists, and a finished one its exclusions. That also applies to a stored state as it is loaded. The ids of open repairs are bounded by the heap.
The bound travels in the command, so replicas with different heaps decide alike.

**Cost.** A new member of `Repair` and of `Create`. 100 open plans of 250,000 ids need a heap of 12 GiB, and are otherwise refused with 409.

**Test.** `MetadataStateTest.boundsTheIdsOfOpenRepairsAndDropsThoseOfCancelledOnes`.
