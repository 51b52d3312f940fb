# Laying out 1,000 processes in three zones

**Problem.** [The first run of the incident](incident-benchmark.md#the-run-at-full-size) had 280 shards, placed by hand, and no zones. It lost its verdict, and its
JVMs had 15 s to compile. The machines for a second run could be held for about an hour, in which one history had to serve three repairs.

## Placement

`ShardLoads` runs 20 commands and 20 queries per shard in memory, and opens only the shops that they touch. The figures are its estimates for `incident.yaml`.

| rule for log groups | largest group, against the mean | result |
|---|---|---|
| shard id modulo 24 | 1.7, as measured on 280 shards | Needed nine changes by hand. |
| by bytes, with a cap for each service | 1.01 | Groups had 0 to 5 `ledger` shards, and the fee counter's had 2 `seller` shards. A repair's work follows those, not the bytes. |
| **core services evenly, the fee counter apart, supporting services last** | 1.01 | Chosen. Shard counts are multiples of 23, so the other groups get equal shares. |

On 144 hosts the busiest has 2.2 times the mean calls, since one key decides that: the configuration's shard gets 13,700 calls/s. It, the hottest `catalog` and
`seller` shards and the fee counter's are alone on their hosts.

A generated standby used to be the service's next process. With zones in turn, that gives a lost zone's whole load to one other zone. Neighbours now back up each other,
which splits it evenly.

## Generating

A replica of this layout was 56% generated after 443 s on 4 shared cores, with 4.5 GiB of live heap. Of its Java samples, handlers had 35%, sealing, merging and snapshots 32%,
building records 20% and the ordered commit 9%. No cheap change would have shortened it, so the history is generated once and restored with hard links.

## 1,000 processes on one machine

One run of `thousand-local.yaml` on 32 cores, with zones, 6 log groups, a generated history of 200,000 commands and `faults.kill_zone=zone-a`. **It has no verdict.**

| figure | measured |
|---|---|
| until all processes served | 246 s |
| memory | about 103 GiB; [it was 66 MiB per shard](thousand-processes.md) before standbys |
| load that saturated the cores | about 60 requests/s. The shards' event loops took 14 to 16 cores. |
| the repair, with 339 nodes killed after 2 s | done after 61 s, with 10,495 requests |
| moves, from the start until the repair | 462 handovers and 78 yielding leaders. Saturation looked like starved nodes and broken links. |

The machine then ran out of process ids, at a `pid_max` of 32,768. One shard's event loop ended with that error while its process lived on, and the benchmark waited for it to be ready.
The benchmark no longer waits for the survivors of a zone's loss. With 141 processes on 8 cores and a loaded history, the same fault was verified: 1,246 requests in 6.4 s, at a throughput ratio of 0.76.

## Rehearsal

The procedure for many machines ran on 15 loopback addresses, with 30 shards, 2 log groups and 300,000 commands. Removal, replay, a killed zone and a frozen zone were verified from one
restored history. So was a run with a service host and a replica that started empty. It found:

- A group's first start needs all three replicas, at least in group 0. A host that is lost before it must be replaced.
- A zone that froze 0.6 s after the submission stalled the repair's creation for 13 s. The rest took 1.5 s.
- A change of ours had dropped the call that unmaps the history, which left about 40% of it cached. Only `unevicted_history_bytes` showed that.
