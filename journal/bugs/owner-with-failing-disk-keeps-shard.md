# An owner with a full or broken disk keeps its shard

**Found by** the model-written report `leads` (a full disk), and a model-written test of the operator's tools (a disk that returns only I/O errors).

**Symptom.** The shard refused commands for ever, although its standby was current. With a full disk the process stayed ready. With a broken one, `drain` never returned.

**Cause.** Only a lapsed lease started a failover, and the store's retries had no bound. A handover needed a shard that serves.

**Fix.** `StoreWriter` reports a store that has kept failing for 3 s. Its owner then starts a handover, and releases the stream at once if it does not serve. It does so only when a successor
has caught up, so a shard without one still answers queries. The release is an ordinary append, so the log group's rule of one owner is untouched. The process is not ready meanwhile, and the planner
gives it no shard or standby.

**Cost.** `ShardReport` has a new component.

**Test.** `FailoverTest.leavesAnOwnerWhoseDiskIsFullOrBroken`.
