# `expired-work` was empty after `done`

**Found by** a model-run tester, on real processes.

**Symptom.** The plan listed a child and an effect as `stop`. Once the repair had stopped them, the list was empty.

**Cause.** Its only source was the shards' present outboxes.

**Fix.** After the commit, `ExpiredWorkScan` adds what the log has: the effects from the repair's records, and the dropped children from the records between each shard's finish of the previous repair and of this one.
A shard that has not finished makes the list incomplete. A new record would have had the same members as the plan's row, but earlier repairs lack it, and their lists would have stayed empty.

**Cost.** The list reads that range of the log, which is long if a shard was down. A stopped effect's row has no `principal` and no `due_at`. The list now expires with the others.

**Test.** `ListCompletenessTest.expiredWorkHasWhatTheRepairHasStopped`.
