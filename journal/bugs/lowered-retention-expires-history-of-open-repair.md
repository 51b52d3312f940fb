# A lowered retention expires the history of an open repair

**Found by** the model-written report `exact`.

**How it showed.** After a rolling restart with a lower `retention_seconds`, a plan said `done` and left the forged value. A committed repair that waited for a shard
wrote back a forgery that an earlier repair had undone.

**Cause.** The coordinator derived the time before which history may expire from the repair's creation and its own present setting. A group continued its run with
the old coverage, so nothing was refused, and the next fold missed the expired writes.

**Fix.** A repair stores its retention at its creation. For repairs of earlier releases, which have none, a group starts a new run when the coverage changes, and
expires nothing while it has a prepared or unfinished repair.

**Cost.** `Repair` and `MetadataCommand.Create` have a new component in schema version 5. A lower setting frees disk space only once the open repairs have ended.

**Test.** `RepairRetentionTest`.
