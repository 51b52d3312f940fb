# Failover of shards

**Problem.** A shard was one process. When its machine failed, its keys were unavailable until a person edited the cluster file on every host.
The goal was 2 s, and 4 s if the log leader failed too.

## Who decides

| option | why not |
|---|---|
| The coordinator detects the failure, commits a new assignment, and tells the standby | A second failure detector beside the lease, with several heartbeats per second from every process. No failover while the metadata group elects a leader. |
| Standbys keep asking to open the stream | After a stall of the log, they race the owners, and half of all shards move. |
| **The group's leader offers the stream; the metadata group only chooses standbys** | Chosen, and the only one built. The leader has the lease already, and knows whether the silence was its own fault. |

So an assignment is only advice, and losing one stops nothing.

## A standby, or loading keys on demand

One shard with 10 million fields. `TakeoverBenchmark DIR 1000000 10` ran twice, on a shared 32-core machine with a load average above 70. The
figures are CPU time of one thread, without a network. The times until the first response are from [a cluster of processes](../docs/performance.md#failover).

| design | until the first response | first use of a key | log leader's part | while nothing fails |
|---|---|---|---|---|
| **warm standby** | the lease and three commits | 32, 33 µs | none | a second store; 0.25-0.30 µs of the leader's reading per step |
| load each key from the leader's snapshot | not measured | 78, 263 µs, and a round trip | 179, 217 µs per key | nothing |
| copy the snapshot first | 18 s, with the JVM's start; 6.4, 10.4 s of CPU | as the standby | one scan | nothing |

The on-demand figures are noisy: in the first run, the leader's part alone was measured before the whole, and cost more. At 0.1 to 0.2 ms per key,
18 shards that fail together and each touch 500 new keys per second would take one to two cores of the log leaders, just when those may trace a repair.

Loading on demand was then built in the product too, for an owner without a current store. With [10 million fields](../docs/performance.md#failover):

| design | no command is acknowledged for, s | median latency afterwards, ms | cost |
|---|---|---|---|
| **warm standby** | 1.56-1.83 | 17-20 | a second store |
| on demand, with the assignment of a third process | 1.65-2.18 | 38-52 | repairs wait for the scan, 19 and 20 s in two runs on a 32-core machine |

So the standby stays the default, and loading on demand replaces the third row of the first table.

- **No tombstones are needed.** The store gets the records after the snapshot first, and remembers which fields they changed. Nothing writes to a key before it is
  loaded. So any later snapshot is right for all other fields.
- **The sweep has no gate.** The shard reports that it loads, and the repair waits before its fence.
- The first version served 0.83 s after the takeover: it loaded a page of 1 MiB, and replayed up to 4 MiB of records. With a small first page and snapshots that lag
  by at most 5 s, it took 0.17 s. Each was seen in one run on a busy machine, with different stores.
- Each key waited behind a scan page of 1 MiB, for a median latency of 117 and 147 ms on that machine. The pages now have 128 KiB.
- The coordinator took 4 s to miss the heartbeats. The log leader now reports the vacant stream when the lease ends.

## A cold successor

`FailoverBenchmark` ran with 50,000 keys and a cooldown of 4 s, on an experimental build with a switch for each option. Four clusters shared a 32-core machine, each
pinned to 8 cores with its load generator, so all figures are worse than on a machine of its own. The variants took turns, three times.

| `KILL_OWNER_WITH_COLD_STANDBY` | no command is acknowledged for, s | slowest command, s | verdict |
|---|---|---|---|
| unchanged | 2.40-2.48 | 2.63-2.97 | |
| JIT thresholds at a tenth | 2.42-2.64 | 2.92-3.54 | no gain |
| method profiles in the AOT cache | 2.00-2.05 | 2.15-2.40 | [each start costs more](start-up.md), and embedded shards have no such cache |
| a lease of 0.75 s | 1.90-1.95 | 2.18-2.83 | shorter pauses would cause failovers |
| **held calls go in batches that double from 16** | 1.51-1.66 | 1.99-2.25 | chosen |

So the cold code was slow only together with the burst: about 1,300 calls arrived at once, and shared the interpreter. The experiment sent batches after every outage.
The product does so only after a change of owner, so that a slow shard's calls are not delayed further. In one of the three runs with batches, 481 commands
failed, against 54 to 96 in all others. We did not find out why. A warm-up with synthetic calls was not built, since it cannot run the application's handlers.

| `KILL_OWNER_AND_STANDBY` | no command is acknowledged for, s | slowest command, s |
|---|---|---|
| unchanged | 2.21-2.56 | 3.63-4.23 |
| **the vacancy is reported after 0.75 s**, without batches | 1.67-2.08 | 2.55-2.96 |

That first moved a shard when all log nodes were cut off, probably because only some heartbeats were late by then. So a leader reports early only while most of its owners respond.

No option had a clear effect on a rolling restart there. The slowest request took 2.0-3.1 s unchanged, 0.9-5.2 s with batches, 1.4-5.2 s with profiles, of which one run failed
3,228 commands, and 3.2-7.2 s with lower thresholds. With medians of 58 ms to 2.9 s, those clusters were overloaded, so this says nothing about the target of 500 ms.

## An owner that only its callers cannot reach

| option | why not |
|---|---|
| Callers report to the coordinator, which plans a move | A handover needs messages between the owner and its successor, which are probably cut too. |
| The standby counts the probes that it gets | A caller that can send but not receive would move every shard. |
| The leader closes the stream | It costs a lease, and punishes an owner that was only paused. |
| **Callers report to the standby after its refusal, the leader relays their count, and the owner releases** | Chosen, and the only one built. |

**Wrong guess: that congestion would not look like a partition.** [Among 1,000 overloaded processes](losing-machines.md), 17 shards moved that way, 12 of them for one or two callers.
So few now need 4 s, and callers [detect congestion](losing-machines.md#probes-amplified-the-congestion).

## Rolling restarts and mixed versions

Seven nodes on separate machines were restarted back to back, under 1,000 requests/s whose counters were checked. The builds had the protocol versions 3, then 3 to 4,
then 4, then 3 to 4 again. They were copies of one build, with another `ProtocolVersions.SUPPORTED` and a new component in `ShardReport`. So this shows the negotiation and the
evolvable schema, and not a new message type. No request failed.

| successor | slowest request of each run, ms |
|---|---|
| takes all shards as soon as it is ready | 528, 446, 498 |
| **waits 1.5 s after its start, and again after its first shard** | 528, 282, 331 |

The rows had different machines, so the gain is not established. The slowest requests fell into the restarts of service processes, whose successors ran cold code.
Before the first restart of the second row, the new cluster refused 103 requests with 429 when the load began.

## The lease

It went from 3 s to 1 s, and ends at the leader after 1.3 s. A fixed 1 s would stop a shard for good on a disk whose commits take that long,
so each append asks for five commit latencies, up to 3 s. The last extension is in the group's state, since a new leader must wait for it. Only the lesser of
two consecutive latencies counts, or every log failover would lengthen the next shard failover.

## Calls wait

A command that has reached a frozen process cannot be sent again: it may have run, and without an idempotency key nothing records that. So callers must
stop sending early. They hold calls after 100 to 150 ms without any message from the shard, which costs one round trip if it was only slow.
Probing before each call on an idle link would save the first command too, but among 1,800 shards most links are idle.

A quiescing shard refuses calls one by one. If its callers held all calls after the first refusal, a request that calls back into the shard would never end.

## What went wrong

| symptom | cause | fix |
|---|---|---|
| With only the acknowledgements cut off, a simulated failover took over 2 s. | The owner kept sending appends, up to eight, and each renewed its lease at the leader. | No further append once the oldest is overdue. |
| One of the first measured failovers took 3.4 s. | The preferred log leader took its leadership back just then, and a new leader waits for a whole lease. | No such transfer while an owner with a standby is unresponsive. |
| After a restore of an old backup and then of the right disks, the metadata group stayed stopped. | Witnesses kept the empty branch that a leader had started on the old copy. An empty metadata log had hidden that. | A receipt names the last branch that has a command. |
| Losing one of four service machines took 5.2 s. | It had all owners of one log group, which counted as a mass failure. | That needs more than one failure domain. |
| A rolling restart gave a few 503s. | HTTP was bound before the stores were open. | It is bound last. |
| A rolling restart had requests of up to 0.9 s, although each stream was offered within 30 ms of its release. | Probably the cold JVM that took all the load, at a load average of 73 to 96. | Codecs are generated at the start. That was not measured alone. |

A standby that opens a stream must not make the old owner's receipt obsolete, or a lost log would go unnoticed. So a receipt is compared with the last
opening by the same node.
