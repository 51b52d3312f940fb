# A new shard got no standby

- **Found by** the model-written reports `operator` and `leads`.
- **Symptom:** after `cancel-change` and a new `shard_id`, or with the name of a joined process, a new shard served without an owner or a standby in the placement.
- **Cause:** its node's name belonged to a member with another id, so the coordinator dropped its heartbeats.
- **Fix:** a node of the file may change its id until its shard is added. `add-shard` appends `-home` to a name that a process has. The coordinator refuses a split whose node cannot become a member.
- **Tests:** `MetadataStateTest.nodeGetsAnotherShardIdOnlyUntilItsShardIsAdded`, `AddedNodesTest.newShardAvoidsTheNameOfAJoinedProcess`.
