# The ids of joined processes ran out

- **Found by** a model's reading of the journal's limits, at the size of `docs/sizing.md`.
- **Symptom.** 1,800 pods with new names at each deployment exhausted the 16,384 ids in ten deployments. No process could join after that.
- **Cause.** A removed process kept its entry in the placement table for ever, since that entry is what refuses its name. Every node holds the table, so it needed a bound.
- **Fix.** The bound is now on entries, and ids go up to 2^30. The coordinator evicts removals in batches, and keeps the newest 4,096.
  The table then has only `EvictedIds`: an end, and the ids below it that still have an entry. So a node that has missed both the removal and the eviction still learns of them.
  The metadata group keeps 8 bytes for each evicted name, and refuses its join. Other nodes refuse an unknown id anyway.
- **Rejected.** Reusing ids: routes, leases and tickets name a node by its id alone. Only a higher limit: each node would hold and scan 1,800 more entries per deployment.
- **Cost.** The metadata group's snapshot grows by 14 KB per such deployment. A new command, which only a cluster with 6,144 removals gets. After `accept-loss`, nodes can report only the removals that they still list.
- **Tests.** `MemberEvictionTest`, with a seeded run of joins, removals, evictions and restores. No cluster of real processes was run to that size.
