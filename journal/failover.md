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
figures are CPU time of one thread, without a network. The times until the first response are from [a cluster of processes](measurements-to-0.2.md#failover).

| design | until the first response | first use of a key | log leader's part | while nothing fails |
|---|---|---|---|---|
| **warm standby** | the lease and three commits | 32, 33 µs | none | a second store; 0.25-0.30 µs of the leader's reading per step |
| load each key from the leader's snapshot | not measured | 78, 263 µs, and a round trip | 179, 217 µs per key | nothing |
| copy the snapshot first | 18 s, with the JVM's start; 6.4, 10.4 s of CPU | as the standby | one scan | nothing |

The on-demand figures are noisy: in the first run, the leader's part alone was measured before the whole, and cost more. At 0.1 to 0.2 ms per key,
18 shards that fail together and each touch 500 new keys per second would take one to two cores of the log leaders, just when those may trace a repair.

**Loading on demand exists only as that benchmark.** In the product it would also need the pending sends, effects, markers and call journals before the
first step, a gate in admission, the sweep and previews, and a background fill that never overwrites a newer write. It would be better where the owner and the
standby fail together, which now takes the third row, and where disk is short.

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
| A rolling restart gave a few 503s. | HTTP was bound before the stores were open. | It is bound last. |
| A rolling restart had requests of up to 0.9 s, although each stream was offered within 30 ms of its release. | Probably the cold JVM that took all the load, at a load average of 73 to 96. | Codecs are generated at the start. That was not measured alone. |

A standby that opens a stream must not make the old owner's receipt obsolete, or a lost log would go unnoticed. So a receipt is compared with the last
opening by the same node.
