# History expires before a repair is applied again

**Found by** the model-written report `operator`.

**How it showed.** A log group was restored from a backup older than the retention, and its loss was accepted while the shards were stopped. The forged value was back
under a `done` repair.

**Cause.** The group copied the repair's closure, but computes the compensations only when a shard requests its feed. The coordinator keeps history only for open
repairs, so the members' steps had expired by then.

**Fix.** A group expires nothing while it resumes, or has a prepared or unfinished repair.

**Cost.** After an accepted loss, the group's history grows until its shards have returned.

**Test.** `RepairRetentionTest.resumedGroupAppliesARepairWhoseMembersArePastRetention`.
