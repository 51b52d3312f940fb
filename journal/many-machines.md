# Repairs on many machines

**Problem.** `full.yaml` had only run at a fraction of its load, on one machine. This entry records what broke on the way to the
[earlier measurements](earlier-measurements.md#the-incident-at-peak-load), on [these machines](../docs/performance.md#hardware). Every figure is a single run. The sections before [the second series](#the-second-series) are about release 0.1.0.
"Unverified" marks a run whose
verification did not finish, so it guided the work and is not a result.

## What broke at each size

| size | symptom | cause | change |
|---|---|---|---|
| 86 shards, 14 machines, 1 generator | The history loaded at 17,000 requests/s. | A machine's tunnel passes about 55,000 packets/s, and each request is at least one. | `bench-agent load`, on four machines |
| the same with 4 generators | Loading fell to about 4,000 requests/s. | Clients retried a 429 every 20 ms. That filled the gateways' tunnels, latency rose, and the limiter refused more. | exponential backoff, and a gateway shard per machine: 31,000 requests/s |
| 130 shards, 4 groups | The longest hold was 1,493 ms, after a fenced round of 221 ms. | See [the compiler](#the-compiler). | trap limits of 0 |
| | Exporting 21 million steps took 48 s. | 7 GB of JSON went through one log node's tunnel. | `compression=zstd`, and reports read per group: 104 million steps in 110 s |
| 12 groups on 12 machines | Three machines had two leaders, and three had none. | A JVM that started 750 ms late lost its group's first election. | The other replicas wait 2.5 s. Two starts in four still misplaced 1 leader of 24, so later runs started the preferred replicas 4 s early. |
| | Tracing took 13.3 s, while most leaders used one core (unverified). | Two `seller` shards found most members, and their groups shared machines. | a shard of each busy service in every group |
| | The sweep took 8.2 s (unverified). | 8 `ledger` shards had about 170,000 keys each, on saturated machines. | 48 shards: 2.5 s |
| 1,000 shards, 66 machines, 12 groups | The run started again after 7 s. | G1 grew a heap under `-XX:+AlwaysPreTouch`. That pause took 1,261 ms and deposed a leader. | `-Xms` equal to `-Xmx` |
| | Two fences were aborted, and the hold was 4,785 ms. | The hottest keys' shards shared saturated 4-core machines with 11 others. Query p99 was 1 s before the repair. | 89 machines, of which the 6 hottest shards have their own |
| 264 shards | The hold was 897 ms, after a fenced round of 74 ms. | Classes loaded at the activation crossed the metaspace threshold. The `order` shards paused for full collections of 295 to 623 ms. | `-XX:MetaspaceSize=256m`: 629 ms |
| 118 machines | Two verifications did not finish. | The provider lost a machine during each. | none: the verifier does not retry an export or a read |

The 1,000-shard run on 66 machines was verified: 2,411,546 requests in 41.7 s, at a throughput ratio of 0.63. The run with faults on the
full history took 16.4 s for 2,322,889 requests, at a ratio of 0.955, but it is one of the two unverified ones.

## Changes to the repair

| run | groups, shards | tainted | trace | stage | fence | sweep | total, s |
|---|---|---|---|---|---|---|---|
| history of 1.5 million commands | 4, 130 | 569,395 | 3.7 | 2.6 | 0.26 | 4.1 | 10.7 |
| full history (unverified) | 12, 130 | 2,352,930 | 13.5 | 3.6 | 0.13 | 8.4 | 25.5 |
| with the changes below (unverified) | 24, 264 | 2,310,882 | 5.5 | 0.7 | 0.12 | 2.6 | 8.9 |

A run took six minutes, so these changes went into one together with the layout, and none has a gain measured alone:

- **Staging during the first round.** Members are saved and effects are fed while the tracers run. Compensations wait until a tracer is
  idle, because most would be replaced. The first staging round fell from 2,821 to 465 ms. Feeds also got twice the window.
- **Larger batches.** A phase accepts up to 16,384 members per thread, not 1,024. A group loads what it receives before it searches
  further, so with small batches the groups that find the members had the least time for it.
- **More groups.** Each group still looks up every member, so the leaders together used about 520 CPU seconds. Compiling the tracer took
  2 to 3 cores of each for the first 3 s.

**Prefetching failed.** Copying records was 26% of a leader's samples, so we touched the next 32 records of a field before reading them.
In one repair, the 12 leaders with it used 22.0 CPU seconds each, and the 12 without it 21.5. It was removed.

## The compiler

At the first activation, shards with almost no compensations used 1.2 to 2.3 cores for 2 s, although their event loop is one thread. We
took that for recompilation: C2 compiles a branch that was never taken, such as "is a fence up?", as a trap, and the first repair takes them all, in
every shard at once. We did not confirm it with a compilation log.

`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` makes C2 compile those branches. `distributed.yaml` sets it. It is not the default, since
its cost in CPU per call was not measured alone. It did not remove the stall: for 300 ms after the activation, all shards together still
answer less than half of the load. Those runs had no AOT cache, so the repair's classes were also loaded from jars. Next we would log
deoptimizations, and time a second repair in the same JVMs. [The hold](hold.md) has what we then found.

## The selective fence

It is not built. The full fence kept 0.999 to 1.000 of untainted throughput, and 0.995 in the worst second, so throughput does not need it.
The hold misses its target, at 629 to 909 ms, but the fenced round took 65 to 180 ms, and the two-phase commit about 40 ms more. The
rest comes after the activation and delays queries too, which no fence holds. A selective fence would hold fewer commands, and end none of that. [A later measurement](hold.md#the-selective-fence) gives the bound.

## Leaders

A machine with two leaders cost 2.7 s of tracing (7.9 s against 5.2 s). Leadership was never handed back to the preferred replica, so
this stayed after a failover. See [leadership transfer](leadership-transfer.md).

## Pacing

The tracer leaves two cores of its machine to the log, and the sweep yields to live calls after each batch. Nothing more was added.
Tracing raised the median latency of commands from about 115 to at most 160 ms. What hurts is the first second after the activation, when
every shard sweeps and compiles: 4-core machines that were 60% busy before then had no idle time. Slower sweeps would trade `repair_seconds` for it.

## The second series

These runs followed the work on [the hold](hold.md), [the sweep](sweep.md), [counters](tracer-counters.md) and [lookups](batch-lookups.md). Those
entries have each change's own gain; here they were measured only together. Shards were placed by a greedy balance of their incoming and outgoing
calls, counted by running the workload in memory. That let 320 cores carry what 464 had.

| run | first round | further rounds | fenced round | from `applying` to `done` | total, s |
|---|---|---|---|---|---|
| 0.1.0, the better of two | 5.2 | | | | 7.2 |
| 1 | 3.7 | 0.42 | 0.10 | 1.8 | 6.1 |
| 2 | 5.0 | 0.47 | 0.08 | 1.7 | 7.4 |
| explosion | 43.9 | 3.9 | about 0.1 | 15.8 | 63.8 |

So the hold fell from 629-897 ms to 146-207, but the repair is not clearly faster than the better run of 0.1.0, although the tracer uses half
the CPU locally. The four log machines that we looked at in run 1 were at most 69% busy during the first round, so something other than CPU limits it.
Their profiles were too large to fetch, and the cause is unknown.

| size | symptom | cause | change |
|---|---|---|---|
| 264 shards, run 1 | After the activation, throughput fell to 30% for 200 ms, and the query p99 was 1 s. | Probably compilation in the hot shards. | The delayed sweep and the trap limits of [the hold](hold.md). Run 2's query p99 during the repair was 210 ms. |
| 1,000 shards on 80 machines of 4 cores | The history loaded at 20,000 requests/s instead of 50,000, with most machines 80-90% busy. | Each shard has too few calls to batch any, and the tunnel took 0.6 cores. | The run was abandoned. It needs about 480 cores. |
| `full.yaml` on one machine | The repair took 70 s, and its staging rounds converged slowly: 13.8, 4.1, 1.4 and 0.6 s. | Live traffic leaves about 3 idle cores, and the paced tracer is only about three times as fast as new taint arrives. | none |

The runs on 1,000 shards, with a killed leader and without tracking were prepared but not made. The cluster was left idle for 44 minutes after the
explosion, which used up the machine time for them. Release a cluster in the same step that ends its last run.
