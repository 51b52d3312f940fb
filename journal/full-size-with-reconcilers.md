# The incident at full size, with reconcilers

This entry is model-written. It answers [questions 4 to 7](full-size.md#the-questions-for-many-machines), on [the same layout](full-size.md#the-cluster) of 223 machines.
**Each row is one run**, from evicted page caches, at 45,000 requests/s.

| run | code | before | goal | seconds | its limit | throughput ratio; worst second | longest hold | verdict |
|---|---|---|---|---|---|---|---|---|
| [replay](#replay) | `d43ed2dc` | 457 | 84 | **156** | 20.5 | 0.99; 0.80 | 2.4 s | verified; 7 honest requests lost |
| [replay, a leader killed at 77 s](#a-killed-leader) | `d43ed2dc` | | 1.25 times that | **214**, or 1.37 times | 18.0 | 0.98; 0.79 | 4.5 s | verified; 8 lost |
| removal | `d43ed2dc` | 9.6 | 3.6 | 78.6 | | 0.98; 0.84 | 3.3 s | verified; [a regression](bugs/tracer-reads-each-operation.md) |
| [removal](#removal), after its fix | `79b2f18a` | 9.6 | 3.6 | **10.6** | 1.5 | 1.00; 0.99 | 1.9 s | verified |
| [removal, a zone lost and back](#a-lost-zone) | `d43ed2dc` | 19.0 | ratio 0.70 | 48.2 | 9.8 | 0.93; 0.21 | 2.9 s | verified; the same regression |
| the same, after its fix | `79b2f18a` | 19.0 | ratio 0.70 | 18.4 | | 0.85; 0.19 | 4.5 s | **not verified**: the machines' time ran out |

**Every goal of time is missed.** The earlier removals had no reconcilers. A limit is the CPU time that the repair added, over the idle cores of the log machines, or of the service machines for the lost zone.
It counts this code's work, not the problem's. The replays ran with `timing.repair_timeout_seconds=900`, and ended within the profile's 300.

The machines share their hosts, their processors differ by up to a factor of 2, and their network runs on their own cores. A service machine was 57% busy and 9% stolen before a repair.
One log machine was replaced before it had generated its history, because it lost over half of its cores. Others were as slow later, and stayed.
`d43ed2dc` generated the history for all rows, in 476 to 923 s on log machines and 205 to 504 s on service machines. So `79b2f18a` had its older index runs.
Starting the service machines 6 minutes after the log machines paid for one more row. The cluster took 996 core-hours.

## Replay

1,437,368 requests ran again. The sellers' money is exact, against an error of 5,260,026.91 without a repair.

| phase | from | half | 90% | last | why the last were last |
|---|---|---|---|---|---|
| marked search | 0.3 | 2.1 | 3.3 | 5.4 | Two leaders at 50 and 65% steal. One of them yielded at 6 s. |
| round 1 | 0.3 | 129.5 | 129.5 | 129.5 | All groups advance together. The breakdown has no timeline after that yield. |
| the first staging round | 129.5 | 140.5 | 141.8 | 143.0 | It caught up with two minutes of live traffic. One service machine at 31% steal. |
| four more | 143.0 | | | 148.1 | Each waited for a machine at about 55% steal, in three of them the same. |
| drain, fence and commit | 148.1 | 148.6 | 148.8 | 150.1 | That machine, at 66%. |
| effects and sweep | 150.1 | 150.2 | 150.9 | 155.6 | That machine, with a `notification` shard. |

| share of the cores in round 1 | computing | kernel and sending | waiting for the disk | stolen | idle |
|---|---|---|---|---|---|
| leaders | 26% | 26% | 2% | 10% | 36% |
| followers | 6% | 7% | 1% | 6% | 80% |
| services | 27% | 31% | 0% | 9% | 34% |

A leader's engine ran on 0.60 cores, against 0.32 before, and its threads waited 1.04 cores' worth for one. The replayed handlers ran on 0.06 of a service machine. A rerun cost the log nodes 2.8 ms of CPU, against 5.6.
So the machines still mostly wait for each other, and the repair took 7.6 times its limit. The first 20 s yielded only 57,000 reruns, and the best 5 s 82,000.
The coordinator's event loop was [75% busy](bugs/coordinator-lists-types-for-each-report.md).

**Starved machines cause the failures.** Without any injected fault, 14 shards failed over and 38 were handed over. Of 7.8 million requests 1,972 got 429, 668 got 500 and 73 got 503.
[All lost requests](bugs/replay-removes-honest-requests-at-full-size.md) were live ones, at the times of such failovers: 5 had failed, and 2 had an incomplete record.

## A killed leader

The leader of group 10 was killed at 77 s, with 997,000 reruns done, and started again 3 s later. Its successor needed 41 s to catch up, while the others waited. Round 1 ended at 143 s.

Without the fault, this run would have been faster than the first: it had 997,000 reruns at 76 s, against 739,000, with no leader's yield. So one pair of runs says little about the ratio.

One staging round then took 44 s: two engines each ran for about 30 s on one thread, with 2,000 cold reads per second. It was not profiled, and was probably [the fold of a hot counter](bugs/new-at-least-folds-hot-counter.md).
No collection on a log node took over 181 ms, so `G1NewSizePercent=25` caused no election.

## Removal

2,015,924 requests were removed, and the reconciler booked the transfers. The commit came at 6.5 s, against 8.6 s before. The reconcilers then took 4 s.

| phase | from | half | 90% | last | why the last were last |
|---|---|---|---|---|---|
| creation | 0 | | | 0.4 | |
| round 1: the trace | 0.4 | 4.0 | 4.4 | 5.0 | These are each leader's working time. The last had 38% steal. |
| round 2: staging | 5.5 | 5.7 | 5.8 | 6.0 | A service machine at 46% steal. |
| rounds 3 and 4 | 6.0 | | | 6.3 | Machines at 30 to 65% steal. |
| the fence and the commit | 6.3 | 6.3 | 6.4 | 6.5 | The same. |
| effects and sweep | 6.5 | 7.0 | 7.2 | 10.5 | More work: the `payout` shards run the reconcilers of about 260,000 transfers. Two shared a machine at 37% steal. |

| share of the cores, until 90% had ended | computing | kernel and sending | waiting for the disk | stolen | idle | waiting for what |
|---|---|---|---|---|---|---|
| leaders, round 1 | 40% | 27% | 2% | 9% | 22% | The median tracer was idle for 1.5 s, for other groups' members. |
| followers, round 1 | 6% | 6% | 1% | 7% | 80% | They do not trace. |
| services, effects and sweep | 39% | 31% | 0% | 10% | 21% | |

| single requests, in ms | typical, before | slowest 1%, before | slowest 1%, in the removal | slowest 1%, before and in the replay |
|---|---|---|---|---|
| queries | 51 | 510 | 382 | 328; 893 |
| commands | 195 | 1,074 | 905 | 533; 2,074 |

What stands in the way of 3.6 s: only leaders trace, which takes 5 s, and 23 shards run all reconcilers, which takes 4 s.

## A lost zone

The zone had the coordinator and a third of the leaders and processes. It was cut off from 2 to 4 s after the submission, and then lost power, with the unsynced writes of its shards' stores and its groups' logs.
In the verified run its nodes started again at 53 s. No acknowledged write was lost, and the returned replicas took part in the verification.

Successful responses fell to 32,000 a second for three seconds, and then were back at the offered rate. The repair's ratio is 0.93 only because it was long. The unverified run's 0.85 is over 18 s, of which 8.5 were reconcilers.

**The return fails requests**, which misses the goal. Of the 4.4 million in the 98 s after it, 15,246 got 429, 1,476 got 500, 755 got 503 and 2,990 no response.
Nine more shards failed over in that time, as they do here without a fault, and the new JVMs were cold. We did not separate these causes, or reproduce them on one machine.
Shards moved home at about 1.5 a second, so under half had by the end.

In both runs some thousands of requests got no response 30 s after the cut. That is the load generator's timeout, so its connections to the lost gateways are the likely cause.

## A start without a ramp

Both runs with a lost zone went from 0 to 45,000 requests/s in one second, on new JVMs. Neither collapsed. About 83,000 requests got 429, or under two seconds' worth, and from about 6 s on the cluster served the offered rate.
