# After `accept-loss`, queries saw a forged value until the last lost repair was loaded

**Found by** a model-written test on real processes, after [the first fix](query-precedes-reapplied-repair.md).

**Symptom.** A group had lost two repairs. Queries returned the value that the second had undone: for 0.06 s if it had 5,000 members, and for 2.65 s with 60,000.

**Cause.** The resumption's fence ends when the group commits the last lost repair. Its feed is computed and loaded only afterwards.

**Fix.** A shard that has seen that fence reads no key until the fence has ended and it has loaded the group's epoch. A session that starts later already waited for that epoch.

**Cost.** Queries wait for that feed, as commands do.

**Test.** `IncidentLossTest.queryWaitsUntilFeedOfLastLostRepairIsLoaded`.
