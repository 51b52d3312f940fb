# Disks, copies and losses

The invariant: a log is created only by an explicit command, a node talks only to its own incarnation of the cluster, and missing history is a
record that no repair crosses unconfirmed. Only the parts before "Not built" exist.

## A copy wrote into the original

A cold copy on other ports, started without one service process, found the original's process in its metadata. It forwarded 15 of 200 writes there.
All ids and certificates of a copy match, so only its addresses distinguish it. Only the chosen option was built.

| option | verdict |
|---|---|
| The cluster file takes precedence over the metadata | A joined process is in no file. |
| A digest of the log nodes' addresses in the identity | Moving one log node would partition the cluster until each host has the new file. |
| Trust an address only after a heartbeat | Calls between shards would need the coordinator after a restart. |
| **The handshake has the sender's own address, and a service's process refuses an unknown one** | Chosen. It needs no stored state. |

A log node accepts any address: only a cluster file leads to it, and a moved process must be able to report there. So a copy whose file still names a
log node of the original was not detected, until it got [an id of its own](bugs/copy-joins-original-log-node.md). The names of Unix sockets now derive from the address instead of the node's name, since a copy had the same ones.
The cost: a node's `host` must have the same spelling in every host's file. Test: `CopiedClusterTest`.

## A foreign entry in `checkpoints/`

`CheckpointStore` loaded the last name in sort order, so a directory `backup` counted as a corrupt checkpoint on all three replicas. It now loads and deletes
only names of 19 digits. Test: `ReplicaFilesTest`. `LogFiles.checkGroup` still refuses a foreign directory in `log/`, and `Quarantine.hasLostData` counts any entry.

## `cluster format`

Three empty replicas looked like a first start. Now `ReplicaFormatter` writes an empty `lineage` file, and `GroupAssessment` reports a loss for three replicas
without a lineage and entries. So existing disks count as formatted, no format changes, and `accept-loss` stays the way to resume without data.
One formatted replica is enough, as after a crash during a first start. `ClusterDirectory.create` formats when it writes `cluster.json`, and `ClusterGrowth` when it writes
a local group. Tests: `GroupAssessmentTest`, `LineageTest`.

## Stale disks of an added group

`add-group` draws an incarnation into the cluster file. A node whose data directory has another one, or none, sets its replica aside before it starts or is formatted.
It is then an empty replica, which joins only intact peers. So no peer has to know the incarnation: a first design put it into the lineage file and the peers' statuses.
The file is beside the replica's directory, since an acceptance moves the files inside it. Test: `StaleGroupDisksTest`.

## Repairs across a loss

Each stream already has the time of its last accepted loss. A repair whose oldest member precedes it has the finding `HISTORY_GAPS`, and needs a confirmation.
Gap records would give a narrower range, and allow the adoption below.

The list `orphans` has the kept children whose send is in no group. Each group scans its log from the repair's first request, and one node subtracts the sent ids.
Listing only the children of members would need no subtraction, but it misses a request that is lost entirely, and may have been tainted. Test: `IncidentLossTest`.

## A lost replay

A group that had lost a replay only removed its members. A restored transfer then had its credit without its debit, and the remedy was to remove and revert each request.

| option | verdict |
|---|---|
| List the affected requests, and refuse later repairs | No group knows those that ran again only in the lost one. Live traffic builds on the state anyway. |
| Run the lost epoch again, with only the resumed group publishing | The other groups' engines would have to ignore their later steps, and their shards serve a past epoch. |
| Remove and revert automatically | The removal would cancel and compensate effects. |
| **An ordinary engine run in a new epoch, which starts from all that the lost repair changed** | Chosen. It also corrects the requests that ran after the acceptance. |

No group needs to know which one has lost what, so a move in between does no harm. A call of a restored request counts as still removed if it lacks that repair's revision.
Each field that such a call or a member writes gets a revision, even if no step changes, since the store may not follow from the history.

`LostReplayTest` compares random programs with the same run without the loss, over seven sequences of repairs. At first 19 of 56 seeds failed, and none for the engine:

- 3 were an older deadlock. With two lost repairs, the first one's reconciler waited for the second, which waited for the first to finish.
- 16 were reconcilers. A lost one runs again, at another time, and its child in another group books twice. Nothing identifies the two children as one.
  A `reapply` therefore needs `allow_history_gaps` if such a child exists. A lost removal cannot wait for a person, so there the reconciler fails at its send, and is on the worklist.

## Not built

These designs come from reading the code. None was run.

1. **Readiness of a follower.** A restarted group's leader adds a header to `/health/ready` until the metadata group has checked it, and `cluster up` waits up to 10 s for that.
   It is no 503, since a group that is being added, or whose witnesses are on a later host, would never become ready. A follower would need the confirmation in the log.
   Test: `IncidentLossTest.followerOfARestartedGroupAwaitsTheCheck`.
2. **Authenticated receipts.** An HMAC over shard id, branch, position and sequence, with a key that only log nodes read. It must not be in the cluster file, which joined processes fetch.
   `StreamLineages.checkReceipt` gives `LOG_LOSS` only for a valid one. Open: receipts of earlier releases have none, and a shard chooses `StreamReceipt.timeMillis` itself.
   Tests: `LossWitnessTest.falseClaimOfALossStopsNoGroupAfterAnElection` and `falseClaimOfALossStopsNoGroupAfterARestart`.
3. **Gap records** in place of `StreamLineages.getLossMillis`.
4. **Adopting a store that is ahead of the log** was [tried later](bugs/accept-loss-gives-up-stored-writes.md), and reverted.
5. The simulator's check of the invariant, and the shorter `docs/data-loss.md`, whose caveats hold until the above exist.
