# A restore changed the cluster file's settings and nodes

**Found by** a model-written test. Effects went to a former receiver. After a cancelled split, `add-service` got 409.

**Cause.** The settings of each `add-service` overrode the file's. The node of the cancelled split was dropped, although its shard id stays reserved.

**Fix.** A service's recorded settings apply only if the file lacks that service, as for a joining process. The file's unused nodes are kept.

**Test.** `RestoredLayoutTest`.

**Cost.** None.
