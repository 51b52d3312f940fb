# Zones

**Problem.** The failure domain was the host, so an owner and its standby could share a zone. Losing it left their shard unserved for 62 s, because a mass failure raised the
coordinator's timeout to 60 s even for a shard without a live copy. Spares never replaced a zone, since a quarter of the machines counted as a partition.

| question | options | choice |
|---|---|---|
| Where is the zone written? | A member of each node, or one map from host to zone. | The map. Two nodes of a host cannot disagree, and the commands that add nodes need no option. A joined process, whose address may be new at each start, has `--zone`. |
| When is a layout refused? | In the constructor of `ClusterFile`, or when a file is read or extended. | The latter. The constructor also gets the file with the replacements applied, and a replacement from before the zones must not stop a node. |
| Who leads? | A greedy assignment over all groups, or a rule within each group. | The rule: index `g % 3` of the replicas in the order of their zones. A greedy one would change other groups' leaders after an edit. Without zones, it is the earlier rule. |
| How long does a shard without a copy wait in a mass failure? | 4 s as usual, or longer. | 8 s while most processes respond, and else still 60 s. At a restart of the whole cluster or in a large partition, copies would load the log leaders for nothing. The 8 s are a judgement, not a measurement. |

Balance between hosts had used the failure domain. It now uses the host, since a zone's total load says nothing about one machine.

None of this grants a stream or a vote. An assignment is advice to the log group, and a replacement still needs both peers to be ready.

**Checked.** In `ZoneOutageTest`, standbys serve all 12 shards 3.5 simulated seconds after the crash or the partition of any zone. Without zones, the same crash leaves a shard
unserved at 6 s, and none at 11 s. Nothing was timed on real processes: the model-written script for that needs `nft`, which the machine lacked.

## Left

- A graceful restart of a log node during the outage stops its group. It should be refused, or be safe by the receipts of the group's shards.
- A log group waits 4 s longer if more than half of its owners, and at least eight, fail at once. Nothing keeps a group's owners from being in one zone.
- With more than three zones, leaders are spread only within each group's three.
- A whole zone's replacements start one per round, and then all copy at the same time.
- A replacement from before the zones is not checked against them. The status does not show zones.
- An outage of a day, and a return without a failed request, were not run. The simulated one lasts 90 s.
