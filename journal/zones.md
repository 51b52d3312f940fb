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

## The outage, second by second

The goal is that all keys are served within 3 s. Nine log nodes and twelve shards ran in network namespaces at 240 commands/s, half of them with a call. The zone with the coordinator,
one leader and four owners was cut off silently as a repair began. One run, before the changes below:

| seconds | what ends |
|---|---|
| 0.6, 0.8 | The elections of the coordinator and the leader. |
| 1.3 | The leases in the other groups. Their standbys serve 50 ms later. |
| 2.1 | The leases that the new leader must assume to have been renewed at its election. |
| 2.3 | The lease that its standbys must witness, from their first poll. They serve at 2.4 s. |
| 2.8 | The repair. |
| 3.4 | The commands that were in flight to a lost owner, 750 ms after its successor is known. |

So a small cluster with zones met the goal, and the 9 s were those of a shard without any copy. No step is serial per shard: a leader offers all vacant streams in one pass, and their openings share commits.
The other faults show only at size, and were found by reading. The fixes for the first two had been [made once](losing-machines.md), on a line of work that was not merged.

| fault | change | its own gain |
|---|---|---|
| Each held call, and each tick, probed the owner and the standby. | One probe per 200 ms, to the standby only after 500 ms of silence. A late reply ends the hold. That needs no detector of congestion. | 4,201 probes for 2,500 calls in `CongestionTest`. The earlier work had 23,858 before its detector, and 2,183 with it. |
| The pacing took the outage as the repair's cost. | The share returns to its value from 2 s before a failover. | In `ThroughputControllerTest`, full speed instead of under 10%. |
| A group with most owners in the lost zone suspected the network. | Standbys report their owner's zone, and one zone does not count. | 4 s for such a group, by its timeout. |
| A standby's witness began at its first accepted poll. For group 0, that follows the slowest election of all groups. | It begins with the term, and needs no accepted poll. | Up to 250 ms, and more for group 0. Not measured alone. |
| With zones in turn, all standbys of a zone were in the next one. | They are spread over the other zones. | 1.5 times the load instead of twice. |
| A shard without owner and standby waited 8 s for missed heartbeats. | The group reports it when the lease ends, and a third process becomes its standby. As its target, that process would also take the shard from an owner that only restarts. | 9.0 to 2.0 s with real processes, and no failed command. A second run, at a load average of 190, took 4.6 s. |
| An admin call waited 6 s for a silent node, and a change that could not be repeated met the same node again. | It leaves the node once another one leads, and the next call starts after it. | With the coordinator frozen, creating a repair took 52 s before, and 2.7 s after. One run each. |

After the changes, the same cut served all keys after 2.5 s at a load average of 79, so the small cluster gained nothing measurable. In the simulator, 1,000 shards in 24 groups were all served after 2.75 and 3.0 s, before the change of the witness.

One more run of each kind had a load average of 165 to 193 on 32 cores, and **missed the goal**:

| fault | all keys served after | repair |
|---|---|---|
| none | | 3.6 s |
| silent cut | 3.1 s | 4.1 s |
| kill | 3.9 s | 7.2 s |

## The election counts towards the lease

An owner's lease ends 1 s after it created its last acknowledged append. That append was committed, so the new leader has it, and received it after its creation.
So the new leader may count 1.3 s from when it last received or proposed any command (`ReplicatedLog.getCommandAgeMillis`). A replica that has restarted counts from its start.

The owner's silence counts from the same time, but it gets at least 500 ms of the new term, and any message of it cancels that head start. Its standby must reach the new leader in those 500 ms, and then waits at least 250 ms.
The rule for mass failures is evaluated before the first offer, and not at the start of the term, when every owner is still silent.

A caller also takes a failure domain as silent if one request to it is unanswered for 150 ms, and none of its processes has sent anything meanwhile. It then probes before each command's call to that domain.

`medium.yaml` ran with 18 services of two shards, 100,000 commands and 3,000 requests/s, on 16 cores of a saturated machine. The zone had the coordinator and one of two leaders. One run each, all verified.
The ratio depends on the repair's length, so compare the **lost seconds**: that length times the share of the requests that were late or failed.

| | killed, before | after | stopped with SIGSTOP, before | after |
|---|---|---|---|---|
| takeovers in the new leader's group, s after its election | 1.41 | 0.55-0.59 | 1.35 | 0.68 |
| the same, s after those of the other group | 0.54 | 0.06-0.10 | 0.76 | 0 |
| median wait of the first queries after the fault, s | 2.5 | 1.8 | 2.2 | 1.8 |
| commands that failed with 500 | 101 | 42 | 143 | 54 |
| requests without a response | 214 | 154 | 517 | 515 |
| repair, s | 10.3 | 6.9 | 9.9 | 9.3 |
| throughput ratio | 0.74 | 0.85 | 0.88 | 0.91 |
| lost seconds | 2.7 | 1.05 | 1.17 | 0.87 |

The first run had the busiest machine, which also extended its leases, so the first two columns overstate the gain. In the last two, the request that created the repair waited 6 s for a stopped node, which flatters both ratios.
In the simulator, with an election after 700 ms, all shards are served within 1.6 s, against 2.0 and 2.1 s.

What remains is the lease, and 0.4 s from the takeovers until the backlog has been served. At about one lost second, a repair must last 3.3 s for a ratio of 0.70.
`ZoneFailoverTimeTest.shortRepairKeeps70PercentOfTheThroughputIfAZoneIsLost` is expected to fail, with a ratio of 0.5.

| option | result |
|---|---|
| End the lease when the owner's connection is reset. | Unsafe. A firewall can reset one side only. |
| Start the election when the leader's connection is reset. | Not built. An election within 800 ms is now hidden by the lease, and a silent zone resets nothing. |
| A shorter lease. | Not built. Queries would stop during each election, and each long collection would be a failover. |
| Repeat a command's call at the new owner, if the stream's last timestamp precedes the call. | Not built. The lost attempt can have made calls, whose reads are recorded under the same path. |

200 random seeds missed a planted violation that always took the full 800 ms. `ZoneFailoverTimeTest` catches it, by an owner that is cut off at the instant of an election.

## Left

- Requests that a client has sent to a silent gateway get no response. Only the client can bound that. The benchmark turns away after 500 ms, and waits 30 s for those.
- An admin client waits 6 s for a silent node that it has connected to.
- The commands that a caller sends to a silent zone in its first 150 to 200 ms are lost.
- Each service orders its standbys alike, so the shards of one lost host can go to few hosts.
- With more than three zones, leaders are spread only within each group's three.
- A whole zone's replacements start one per round, and then all copy at the same time.
- A replacement from before the zones is not checked against them. The status does not show zones.
- An outage of a day, and a return without a failed request, were not run. The simulated one lasts 90 s.
