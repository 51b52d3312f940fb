# No spare replaced a lost log node

- **Found by** the model-written reports `operator` and `leads`, and the tester `operator` in a second pass.

| case | cause | fix | test |
|---|---|---|---|
| A group was only written into the file. | Its nodes counted as a partition. | Only the layout's groups count. | `ReplicaReplacementTest.usableSpareReplacesANodeWhileAGroupIsOnlyInTheFile` |
| A spare's disk was read-only. | An unused spare never wrote, so it was ready, was chosen, and could not save that. | It rewrites its file each second. A chosen spare whose disk has failed is replaced in turn. | The same, and `ReplacementPlannerTest.replacesAReachableNodeWhoseDiskHasFailed` |
| An unused spare had an earlier cluster's records. | Its table never equalled the coordinator's. | It [drops refuted records](foreign-disk-evicts-healthy-replica.md). | `ReplacementVerifierTest` |
| A peer restarted before the replacement. | It waits for both other replicas. | After a graceful stop, [one peer suffices](../health.md#a-witness-of-a-graceful-stop). **Open** after a crash. | `SpareTest.peersRestartInTurnBeforeTheReplacement`; `peerThatCrashesBeforeTheReplacementJoinsAgain`, expected to fail |

**Cost:** one fsync per second on an unused spare.

After a crash, the last case has no safe fix with the present guarantee. Let Q be the restarted peer, P the other one, and X the unreachable node. Q and X may have committed entries
without P, and Q's disk may then have been rolled back to P's last entry. Q and P cannot tell that from an intact restart, and only X has those entries.
Going on without X would lose acknowledged writes after a single lost disk.
