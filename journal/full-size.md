# The five-hour incident at full size

[Later runs](full-size-with-reconcilers.md) have the current figures.

| run on [223 machines](#the-cluster), at 45,000 requests/s | goal | took | its limit | verdict |
|---|---|---|---|---|
| [the first removal](#the-first-removal) | 2.5 s | 34.5 s | 3.6 s | verified |
| the second removal, below | 2.5 s | **9.6 s** | 1.8 s | verified |
| [replay](#replay) | 15 s | 457 s | 42 s | verified |
| [removal with a lost zone](#removal-with-a-lost-zone) | 8 s | 19.0 s | 3.8 s | verified |

## Where the time goes

The second removal ran on `2d5e98e0`, without reconcilers. It removed 2,024,163 requests and changed 2,081,180 fields. Its throughput ratio was 0.968, which meets the goal, and its longest hold 2,131 ms, which misses it.

**The limit is 1.8 s**: the 378 CPU s that the repair added on the log machines, over their 207 idle cores. The services' cores give 0.7 s, the busiest disk 0.3 s and the round trips 0.02 s.
The repair took 5.3 times that. The limit counts this code's work, not the problem's.

Seconds since the submission at which half, 90% and all of the 24 groups or 1,000 shards had ended. In round 1 all groups end together, so its row has each leader's working time.

| phase | from | half | 90% | last | why the last were last |
|---|---|---|---|---|---|
| creation | 0 | | | 0.4 | |
| round 1: the trace | 0.4 | 5.6 | 6.3 | 6.5 | No outlier. The slowest leader had the usual work, and 5% steal. |
| round 2: staging | 6.7 | 7.0 | 7.0 | 7.2 | Slower machines: their hosts stole 34 to 51% of their cores. |
| round 3: staging | 7.2 | 7.3 | 7.3 | 7.5 | One such machine. The round ended only at 8.2, for a reason that we did not find. |
| the fence and the commit | 8.2 | 8.3 | 8.3 | 8.6 | One machine at 44% steal. |
| effects and sweep | 8.6 | 9.1 | 9.4 | 10.9 | More work: two `order` shards with 47,000 fields each, against a median of 612. The repair was `done` at 9.6. |

| share of the cores, until 90% had ended | computing | kernel and sending | waiting for the disk | stolen | idle | waiting for what |
|---|---|---|---|---|---|---|
| leaders, round 1 | 49% | 27% | 2% | 9% | 12% | The median tracer was idle for 1.7 s, for other groups' members. |
| services, round 1 | 30% | 33% | 0% | 7% | 30% | Nearly all of it is the live traffic. |
| leaders, round 3 | 30% | 27% | 2% | 11% | 30% | The shards. |
| services, effects and sweep | 38% | 33% | 0% | 8% | 21% | |

| single requests | typical, before | slowest 1%, before | slowest 1%, during the repair |
|---|---|---|---|
| queries | 53 ms | 2,136 ms | 1,734 ms |
| commands | 164 ms | 2,146 ms | 2,269 ms |

### From 34.5 to 9.6 s

Two runs cannot separate new code from luck. The mean steal was the same in both, but it was on other machines. This split is an estimate from the phases:

| seconds gained | where | likely cause |
|---|---|---|
| 8.8 | six staging rounds fewer | [The fence rule](slow-shard-fence.md). It would have fenced after round 3 of the first run too. |
| 7.8 | no aborted fence, and shorter rounds | Probably luck: a round's slowest shard took 0.2 to 0.3 s, against 0.3 to 1.5 s. |
| 4.1 | round 1's tail | Luck or placement: no leader with the first run's steal set the pace. |
| 1.7 | round 1 on the median leader | Probably [the longer warm-up](tracer-warm-up.md). CPU per member fell from 400 to 217 µs, but that also counts the rounds saved. |
| 2.5 | the finish and the creation | Luck: the first run's tail was one machine at up to 65% steal. |

### What stands in the way

| obstacle | measurement |
|---|---|
| Only leaders trace, on 4 cores that also carry the log and the tunnel. | Round 1 takes 6.3 s, with the leaders 12% idle. In the first removal, followers were 80% idle. Even on all cores this code needs 1.8 s. |
| Each round waits for the slowest of 1,000 shards. | The median shard stages in 15 ms, and the last in 240 ms. Rounds and the fence take 1.9 s, and `done` 1.0 s more. |
| The machines are shared, and their network runs on their cores. | A service machine is 60% busy before the repair, over half of it outside the JVMs. A few lose half of their cores at any time, so the p99 is 0.6 to 2.1 s without a repair. A hold of 250 ms cannot be shown here. |
| A replay's groups advance together. | Two slow leaders cost 211 of its 457 s. Without them it would still cost 5.6 ms of CPU per rerun, or 42 s. |

## The questions for many machines

These were written before any machine was borrowed. One machine cannot answer them: the history is 72 replicas of about 12 GB, and 1,000 service processes on 32 cores carry 150 requests/s, not 45,000.

1. How long do a removal and a replay of 2 million requests take, with 24 log groups that read from their own cold disks, and is the result right?
2. Which machines finish last in each phase, and are they computing, sending, reading or waiting?
3. What does a real network cost, and a zone that loses power in mid-repair? Is an acknowledged write lost?

These were written before the second cluster, for `d43ed2dc`. On one machine 24 groups saturate the cores, so it cannot show what they wait for.

4. Does a replay on 24 groups with slow machines end within 84 s, and for which reasons does it lose honest requests?
5. What does a lost zone cost at 45,000 requests/s with reconcilers, and does its return fail a request?
6. What does a killed leader cost a replay, and how long does a removal with reconcilers take?
7. Does a new cluster survive 45,000 requests/s without a ramp?

The scripts, the zones, the fault and the verification are rehearsed on one machine first.

## The cluster

223 virtual machines with 896 cores ran `incident.yaml`, in [this layout](incident-layout.md): 72 log machines and 144 service machines of 4 cores in three zones, 6 load generators and a driver.
They share their hosts with other tenants, and their network is a tunnel that runs on their own cores. **Each row is one run**, on new JVMs and evicted page caches, without an earlier plan.
The cluster was held for 67 minutes, and took 929 core-hours.
Service machines with at most 5 processes, which have the hottest shards, also ran the optimizing compiler.

One history, generated by `23a68254`, served all rows. It has 1.6 billion steps and 240 million keys. A log machine generated its replica of 9.2 to 12.6 GB in 450 to 1,007 s, with a median of 613, and a service machine its stores in a median of 294 s.

| before the removal | measured |
|---|---|
| achieved rate | 44,787 of 45,032 requests/s |
| query p50 and p99 | 39 and 577 ms |
| command p50 and p99 | 185 and 949 ms |
| CPU per call, in the JVMs | 436 µs: 369 in services, 67 in log nodes |
| log per call | 56 bytes |
| a service machine | 60% busy, 6% stolen by its host, 27,000 packets/s. Its JVMs ran on 1.1 of those 2.4 cores; the rest is the tunnel and the kernel's other work. |
| a leader's machine, and a follower's | 32% busy and 15% stolen; 11% and 3% |

[The first run](incident-benchmark.md#the-run-at-full-size) had 445 µs per call, and we had blamed its short warm-up. With 90 s the figure is flat from second 50 on. These services have only the
first compiler and fewer calls to batch, so the two figures do not separate the causes.

## The first removal

**Verified, and 14 times slower than its goal.** The oracle took 245 s. It ran on `4bfc4b4d`, without reconcilers, like the first run.

| figure | goal | measured |
|---|---|---|
| removed requests, changed fields | | 2,030,447; 2,085,301 |
| `repair_seconds` | 2.5 | **34.5**, of which the plan took 12.4 |
| throughput ratio, worst second | 0.95 | **0.9495**, 0.88 |
| longest hold | 250 ms | **3,345 ms** |
| query and command p99 during the repair | | 2,515 and 4,493 ms |
| bytes read and CPU per member | | 12.8 KB, 400 µs; 281 MB of 72 replicas stayed cached |

### The limit

Each row spreads the work that the repair added over what the live traffic left idle. It is a limit for this code's work, not for the problem.

| resource | work | capacity | least seconds |
|---|---|---|---|
| **log machines' cores** | 782 CPU s | 216 idle of 288 | **3.6** |
| service machines' cores | 95 CPU s | 195 idle of 576 | 0.5 |
| the busiest disk | 1.3 GB of the 28 GB read | 3.5 GB/s | 0.4 |
| coordination | 9 round trips and 7 commits | at most 17 ms a round trip | 0.3 |

The repair took 9.6 times its limit. Only leaders trace, so two thirds of those idle cores were out of its reach.

### Phases

Seconds since the submission at which half, 90% and all of the 24 groups or 1,000 shards had ended. In round 1 every group keeps receiving members until the last one ends, so its row has each leader's working time.

| phase | from | half | 90% | last | why the last were last |
|---|---|---|---|---|---|
| creation | 0 | | | 0.8 | |
| round 1: the trace | 0.8 | 7.7 | 9.6 | 12.7 | Slower machines. Two leaders with the usual work lost 46 and 49% of their cores to their hosts. |
| round 2: staging | 12.9 | 13.3 | 14.1 | 14.3 | A leader at 66% steal, and a service machine at 50%. |
| round 8, one of seven more | 20.3 | 20.3 | 20.6 | 21.3 | One service machine at 60% steal. The median shard took 14 ms. |
| round 13, between two fences | 26.4 | 26.4 | 26.4 | 29.3 | The same machine. Two of its shards failed over meanwhile. |
| activation | 31.3 | 31.4 | 31.5 | 32.7 | One service machine at 64% steal. |
| effects and sweep | 31.3 | 31.7 | 32.1 | 34.5 | The same machine. |

| share of the cores | computing | kernel and sending | waiting for the disk | stolen | idle | waiting for what |
|---|---|---|---|---|---|---|
| leaders, round 1 | 37% | 26% | 2% | 11% | 24% | The median tracer was idle for 6.4 s, for other groups' members. |
| followers, round 1 | 7% | 7% | 2% | 3% | 80% | They do not trace. |
| services, round 1 | 28% | 32% | 0% | 6% | 33% | Live traffic; no different from before. |
| leaders, round 2 | 24% | 25% | 3% | 12% | 36% | From here on, tracers were idle for over 80% of each round, for the slowest shards. |
| services, until 90% had swept | 37% | 33% | 0% | 8% | 22% | |

The tunnel's own process counts as computing and as kernel time. A leader read 100 MB/s in round 1, and its disk was 23% busy.

### Each second

| seconds | what | cause |
|---|---|---|
| 0.8 | creation | not broken down |
| 6.7 | round 1, on a typical leader | Its 4 cores were saturated: about one each for the tracer, the compiler, and the kernel with the tunnel. A leader spent 5.5 CPU s tracing and 7 compiling, although its warm-up had ended. |
| 5.3 | round 1's tail | two leaders on stolen machines |
| 11.3 | eight staging rounds | Each waited for a few shards on machines with 50 to 65% steal, and so was too long for the coordinator to fence after it. Together they added 6,000 members to 2 million. |
| 7.2 | four fences, with three staging rounds between them | Three fences were aborted for such shards. |
| 0.8 | activation and sweep, until 90% had ended | |
| 2.4 | their tail | one stolen machine |

So up to 26 of the 34.5 s went to waiting for the slowest of 216 machines, or to rounds that this caused; one staging round and one fence are always needed. A service machine needs 60% of its cores for the live traffic, so one that loses half is saturated.
The other 8.3 s are still 3.3 times the goal. [The fence of a slow cluster](slow-shard-fence.md) and [the tracer's warm-up](tracer-warm-up.md) follow from this run.

## Replay

**Verified, and 30 times slower than its goal.** It ran on `4b9479b2`, with reconcilers and a warm-up of 75 s. The oracle took 386 s.

| figure | goal | measured |
|---|---|---|
| requests run again, changed fields | | 1,484,944; 1,131,139 |
| `repair_seconds` | 15 | **457**, of which the plan took 412 |
| throughput ratio, worst second | 0.95 | 0.995, 0.82 |
| honest requests lost | 0.01% | 72 of 1,485,016, or 0.005% |
| error in the sellers' money | | 181.59 for 2 sellers; without a repair 5,432,099.54 for 4,391 |
| longest hold | | 2,644 ms |
| query and command p99 during the repair | | 512 and 1,218 ms; before it 730 and 1,245 |
| the limit: 8,829 CPU s on the 211 idle cores of the log machines | | 42 s. The services' cores give 10 s, and the busiest disk 2.5. |

The repair took 11 times its limit, and the limit alone is 2.8 times the goal: a rerun cost the log nodes 5.6 ms of CPU.

| phase | from | half | 90% | last | why the last were last |
|---|---|---|---|---|---|
| marked search | 0.3 | 2.4 | 5.1 | 12.8 | The same two leaders as in the removal, at 45 and 47% steal. |
| round 1 | 0.3 | 411.7 | 411.7 | 411.7 | All groups advance through the history together, so all end together. |
| round 2 | 411.8 | 436.0 | 436.4 | 437.4 | A service machine at 45% steal. |
| round 4, one of thirteen more | 440.1 | 440.7 | 440.9 | 442.0 | The same machine, at 63%. |
| effects and sweep | 453.0 | 453.0 | 453.7 | 457.3 | Two `notification` shards, which resolve the changed emails, on machines that were 93 to 95% busy or stolen. |

| share of the cores | computing | kernel and sending | waiting for the disk | stolen | idle |
|---|---|---|---|---|---|
| leaders, round 1 | 23% | 30% | 3% | 10% | 34% |
| followers, round 1 | 5% | 7% | 2% | 4% | 80% |
| services, round 1 | 28% | 33% | 0% | 6% | 33% |

A leader's engine ran on 0.32 cores in round 1, and the replayed handlers on 0.04 of each service machine. So the machines mostly waited for each other.

| seconds | what | cause |
|---|---|---|
| 149 | round 1: the median leader's engine was inside a call | Its threads waited for a core longer than they ran. The 90th percentile is 196 s. |
| 211 | round 1: the slowest engine's excess over that | The two leaders on stolen machines took 351 and 360 s, and set the pace of all groups. |
| 52 | round 1: the slowest engine was outside a call | Waiting for shards and other groups. Not broken down. |
| 26 | round 2 | It caught up with the 7 minutes of live traffic since the cut: about 65,000 reruns. |
| 13 | thirteen more staging rounds | Each waited for a few shards on stolen machines. |
| 3 | two drains and fences, of which the first was aborted | |
| 4 | effects and sweep | 3.6 s of it is the tail. |

## Removal with a lost zone

**Verified on the two other zones, and 2.4 times slower than its goal.** The oracle took 318 s. It ran on `2d5e98e0`, which has the changes that followed the first removal, without reconcilers and with a warm-up of 75 s. The lost zone had the coordinator, 8 leaders, the
configuration key and a third of the processes. It was partitioned from 3.7 to 5.2 s after the submission, lost power at 6.1 s, and stayed down. From 46 s on, its addresses refused connections.

| figure | goal | measured |
|---|---|---|
| removed requests, changed fields | | 2,020,698; 2,078,593 |
| `repair_seconds` | 8 | **19.0**, of which the plan took 10.0. The sweep ended at 26.0. |
| throughput ratio, worst second | 0.70 | **0.52**, 0.09 |
| acknowledged writes lost | none | none |
| longest hold | | 4,974 ms |
| query and command p99 during the repair | | 7.4 and 30.4 s; before it 1.0 and 1.4 |
| requests without a response, with 500, with 429 | | 10,806; 8,029; 21,928, of 2.8 million |
| the limit: 499 CPU s on the 131 idle cores of the surviving log machines | | 3.8 s |

Successful responses fell to 3,000 a second in the sixth second, and were back at the offered rate in the eleventh. The ratio counts only those within 1 s, and the median query took 2 to 3 s until second 16, and
1 s until second 18. We had expected the two other zones to be overloaded for good. They carried the load, 68% busy and 9% stolen, and the median query was below 200 ms again after 30 s.

| phase | from | half | 90% | last | why the last were last |
|---|---|---|---|---|---|
| creation | 0 | | | 0.4 | |
| round 1, until it restarts | 0.4 | | | 5.0 | The fault. |
| round 1, while the new leaders take over | 5.0 | | | 10.3 | The fault: they trace from nothing. Its timelines are incomplete, so it has no percentiles. |
| round 2 | 10.3 | 10.4 | 10.5 | 10.8 | A service machine at 50% steal. The round ended at 11.4. |
| round 3 | 11.4 | 11.5 | 11.5 | 11.8 | The same machine, at 64%. The round ended at 13.3. |
| the fence | 13.3 | 13.3 | 13.4 | 14.2 | More work: the configuration's shard, which had failed over. |
| effects and sweep | 14.6 | 15.0 | 15.5 | 26.0 | Two `order` shards with 47,000 changed fields each. One's home was the same stolen machine, and the other had failed over. |

| share of the cores, from 5.5 to 10.3 s | computing | kernel and sending | waiting for the disk | stolen | idle |
|---|---|---|---|---|---|
| leaders | 43% | 22% | 1% | 10% | 24% |
| surviving services | 34% | 32% | 0% | 9% | 26% |

| seconds | what |
|---|---|
| 0.4 | creation |
| 4.6 | the trace until the fault had been noticed. The 8 lost leaders' part of it was lost. |
| 5.3 | the trace after it |
| 3.0 | two staging rounds. For 2.1 s of them every shard had already staged; we did not find what the coordinator waited for. |
| 1.3 | the fence and the commit, of which 0.8 is the configuration's shard |
| 0.9 | activation and effects, until 90% had ended |
| 3.5 | the last shards' effects |

It was faster than the first removal, because it needed 4 rounds instead of 16. That is newer code, and also another run: the stolen machines vary, so it does not measure the change.
