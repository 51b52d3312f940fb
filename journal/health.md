# One way to judge health

**Status: a design from reading the code. None of it is built, and its thresholds are guesses.**

**Problem.** A crash costs about a second, and a partial failure can cost without limit. In model-written tests:

| failure | result | why no detector acts |
|---|---|---|
| A log leader is cut off from its shards only. | Its group's commands get 503 without end. | Raft judges a leader by its followers alone. The leader takes the silence for a stall of the group, and rightly moves no shard. |
| The link between the coordinator and one leader breaks. | A containment and a repair never finish. | The coordinator sees a silent group, but has no action. |
| A leader's fsyncs take 1 s. | Its group's p50 is 2.5 s. | Its heartbeats are on time, and leases grow to tolerate it. |
| An owner runs 3% of the time. | It keeps its shard, with a p50 of 0.7-1 s. | It renews its lease, and answers each probe eventually. |
| A majority's fsyncs take 350 ms. | No leader is elected. | The election timeout is fixed. |

## Today's detectors

| class | observer and subject | signal | action | guard against overload |
|---|---|---|---|---|
| `RatisSettings` | follower, leader | no append for 420-520 ms | election | pre-vote |
| `LeadershipBalancer` | leader, preferred replica | ready and caught up for 5 s | transfer | idle state machine; backoff |
| `FailoverControl` | leader, owner | no append for 1.3 s, while a standby reached the leader | offers the stream | 4 s more if over half of the owners, and eight, are silent |
| `ShardRouter` | caller, owner | no message for 3 ticks, or 60 | holds calls, probes, reports to the standby | none |
| `ReachabilityMonitor` | callers, owner | more callers cut off than served, for 1 s | the owner releases the stream | at most a quarter of a group's shards, or seven; 30 s of ownership |
| `ShardReport.storeFailing` | owner, own store | errors for 3 s, or a task of 45 s | handover | it keeps a shard that nobody can take |
| `MemberMonitor` | coordinator, process | no heartbeat for 2.5, 4 and 15 s | new target or standby | 8 or 60 s if over a tenth, and four, are silent |
| `GroupReports` | coordinator, leader | no report for 1 s | only the status | |
| `ReplacementPlanner` | coordinator and peers, log node | no response for 5 minutes | a spare | not if a quarter of the machines are silent, outside one zone |

Four have their own rule for a mass failure. All but `ReachabilityMonitor` measure silence against a constant, and only it asks whether the alternative would do better.

## Design

A **role** has a holder, alternatives and observers. **The holder yields when most observers would be served far better by one alternative.**

| role | alternatives | observers | how it yields |
|---|---|---|---|
| log leader | the two followers | the group's owners; the coordinator | `LeadershipBalancer.transferLeadership` |
| coordinator | the two followers | the groups' leaders | the same |
| owner | the standby | its callers | a release of the stream |

1. **Observation.** An observer keeps the median delay of its requests to the holder. An unanswered request counts with its age, so silence and slowness are one number.
2. **Probe.** Only above a floor, 150 ms, does it probe the alternatives, at most 4 times per second. A healthy cluster sends nothing new. A probe passes through the alternative's event loop,
   and the reply adds its recent fsync time and its lag. A follower that is idle but would be as slow must not look better.
3. **Complaint.** An observer that finds the holder 4 times slower than an alternative tells that alternative, which it evidently reaches. The alternative relays the complaints to the holder:
   over the peer connection, or through the log group as `CallersCutOff` does today.
4. **Verdict.** One pure class, `HealthJudge`, gets the complaints, the observers that the holder still serves, and the time. It names an alternative once that has a majority of the
   active observers for 1 s. The coordinator is an essential observer: its complaint suffices if a majority of the owners reach the alternative too, which the holder asks them to probe.
5. **Overload.** An overloaded holder is slower than its idle alternative, so a comparison alone would move roles for ever. The holder therefore subtracts the queueing that its own load explains:
   it yields for lost messages, for fsync time, or for CPU time that it was denied, and not while it is busy with work that would move with the role. Besides, one budget per group
   allows one such move per role in 30 s, doubles after a move that did not help, and stops while over a quarter of the group's roles have complaints.
6. **Afterwards.** A node that has yielded is **degraded**: it is no preferred leader and no target of a balancing move until its probes have been normal for 5 s, which doubles at each relapse.
   It is not ready if the cause is its own disk or CPU. A broken link leaves it ready, since a restart would not help and could stop its group.

Leases and Raft's timeouts stay. They are the safety mechanism, and the fallback for a holder that cannot hear a complaint. The verdict only starts a transfer or a release that is safe at any time.

## Steps

Each can be released alone.

| step | files | test |
|---|---|---|
| 1. Faults: one link, a slow event loop, a slow fsync, and an overload of all nodes. | `FaultInjector`, `SimulatedProcess`, `ReplicaSet`, which also needs a leadership transfer | An invariant: no role moves in an overload. The cases above as expected failures. |
| 2. `HealthJudge`, `DelayWindow` and `MoveBudget`. | new `core/health` | A property test: equal delays never give a verdict. |
| 3. A leader and its owners. | probe and complaint messages, with a new protocol version; `StreamWriter`; `LogGroup`; `CheckpointedStateMachine` gets a method that names a successor; `LeadershipBalancer`, which must then also run on the preferred replica | a leader that is cut off from its shards |
| 4. The fsync time in probe replies and readiness checks. | `RatisSession`, `LeadershipBalancer` | a slow leader's disk |
| 5. The coordinator and the leaders, in both directions. The group's leader moves first, since that disturbs less. | `GroupReports`, `CoordinatorLeader`, `MetadataMachine` | one broken link |
| 6. Owners. `HealthJudge` replaces the counting in `ReachabilityMonitor` and `FailoverControl.reportCutOffCallers`. | those, and `ShardRouter` | a starved owner; `FailoverTest` unchanged |
| 7. One rule for a mass failure. | `FailoverControl`, `MemberMonitor`, `ReplacementPlanner` | `AssignmentTest`, `ZoneOutageTest` |
| 8. The status lists degraded nodes and links from the coordinator's memory, and does not wait for a silent group. | `MemberReport`, `GroupReport`, the status endpoint, metrics, the console | the status during each case |
| 9. The election timeout doubles after each failed election. It is independent of the others. | `RatisSettings`, `RatisSession` | a majority with slow fsyncs |

## Risks

- **Probes amplify congestion.** In [an earlier simulation](losing-machines.md#probes-amplified-the-congestion), 2,500 calls caused 23,858 probes and two moves. Taking late answers from eight hosts as congestion
  cut that to 2,183 and none. An observer needs that rule too.
- **The overload rule is the weakest part.** A process cannot always tell denied CPU time from its own load, for instance under a container's quota. The budget bounds the harm, and the overload invariant must come first.
- **A transfer needs the slow disk.** It drains the entries in flight within 100 ms, which fsyncs of 1 s never allow. A degraded leader must stop its heartbeats instead, and lose those proposals as in a crash.
- **A transfer waits for an idle state machine,** and a blocked repair is never idle. A verdict must override that, at the cost of the trace in progress.
- **The preferred leader returns.** Its readiness check tests only the link to the present leader. Without the degraded state, the fault would recur every few seconds.
- **A new leader waits for a whole lease** before any shard's failover. A false verdict during one adds 1.3 s.
- **A compromised service can complain.** Count each process once, only for its own shards' groups, and let the budget bound the rest.
- **No replica may reach everybody.** The judge then keeps the holder, and the status names the links. Relaying through a follower would fix that, and is a separate design.
