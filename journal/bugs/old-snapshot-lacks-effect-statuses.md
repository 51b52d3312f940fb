# After an upgrade from 0.2.0, a resubmit dropped effects

**Found by** a model-written test. 0.2.0 removed an honest order, compensated its reservation and cancelled its email, and then took a snapshot.
After the upgrade, a resubmit called both effects `unchanged`, so neither was executed or listed. A later removal compensated the reservation again.

**Cause.** At the upgrade, a shard rebuilds its store to gain the statuses of effects. It rebuilt from the log's snapshot, which 0.2.0 had folded without them. An effect without a status counts as executed and not reversed.

**Fix.** A log node discards snapshots with the layout of 0.2.0, and folds them again from the base states and the retained history.
Once 0.3.0 has folded a record, its snapshots have the new layout's number, and nothing tells that they lack entries. So every shard now refuses to restore a request whose effect has no status. Only split shards did.

**Still open.** Such a cluster cannot resubmit or revert a removal of 0.2.0 that had effects, although the history has the statuses. A resubmit that 0.3.0 has already applied is not corrected.
Folding all snapshots and rebuilding all stores again would cure the first, but make every cluster replay its history at this upgrade. Holding the emits instead would offer irreversible effects for a second execution. Neither was built.

**Test.** `SnapshotTest.snapshotsWithoutPairingEntriesAreFoldedAgain`, `MissingEffectStatusTest.restorationIsRefused`, and the expected failure `resubmitTakesTheStatusesFromTheHistory`.

**Cost.** After an upgrade from 0.2.0, a rebuild can read the whole retained history once. A resubmit or revert pairs each restored key with effects once more before its commit. Neither was measured.
