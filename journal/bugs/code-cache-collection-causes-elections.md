# A replay on the yardstick caused its own elections

**Found by** a model-run developer, on [the yardstick](../replay-exchange.md#the-yardstick). Four runs of the newer engines had unplanned elections, and the one of `76ec455c` had none. Another run had eleven recoveries, and took 169 s.

**Cause.** The JVM options of `many-groups.yaml`, not the defaults. With only the first compiler the code cache has 48 MB, and HotSpot starts a collection whenever compiled code has grown by 15% of that, or less as the cache fills.
G1, a log node's default, does that concurrently. The profile's serial collector runs a full collection, whatever the heap's size. A leader reaches the second threshold, at about 13 MB, while it compiles the engine.

In groups 4 and 5 about 370 MB were then live. The collection took 0.4 to 0.6 CPU s, and 0.7 to 1.1 s on the busy machine. The election timeout is 420 to 520 ms.
The successor compiled the same code, and had the same collection 23 s later.

**Fix.** The profile has `-XX:SweeperThreshold=100`, so the code cache starts a collection only when it is 90% full. Two of those groups' replicas ended with 15 MB.

| one verified run each, at `90d7dc37`, on 16 cores with a load average of about 200 | before | after |
|---|---|---|
| seconds | 73.0 | 36.3 |
| full collections from the submission on, all for the code cache | 55 | 0 |
| the longest pause in the replay, ms | 1,085 | 246 |
| recoveries | 4, each at a full collection of the group's leader | 0 |
| messages per rerun | 5.17 | 3.66 |
| µs per rerun on log nodes, and on services | 5,804; 762 | 4,485; 803 |

The run before had the profile's parameters on its command line. `76ec455c` did not run with the option. Its smaller engine may have stayed below the threshold, which was not checked.
The logs of the run with eleven recoveries are gone. The code cache does not explain so many, but the profile's heap of 1 GiB at that time may: a leader's reached 900 MB here.

**Wrong guesses.** The engines' message logs and the wider window: no collection was for a full heap. The options for G1 and C2: the profile uses neither. Starved leaders: none yielded. Leases and timeouts: each election had its pause.

## Can its own elections keep a replay from ending?

Yes, if they recur, and **this is not fixed**. A successor starts its group's part from the beginning, so the replay needs one leader that lasts for all of it.
The status shows `blocked` and `log group N (leader changes)`, as it did in the run before.

| source of the change | bound |
|---|---|
| A starved leader yields. | Only in round 1, and only if it has led from the start. A recovery starts a new round. |
| A leader yields for its delays. | `HealthJudge` backs off, from 5 s to 640 s. |
| the code cache | Each JVM compiles the engine once. |
| a collection that outlasts the timeout on each replica | None. It takes a collector that stops the world, a heap that is too small, or too few cores for the young generation. |

Nothing slows a successor, except the clients' loss of throughput, and one group of 24 costs them less than the controller's target. A backoff was not built.
A pause follows from the live objects, and not from the speed at which they were made.
With an outside cause, a slower successor would also need longer to last. A fix needs a successor that keeps its predecessor's progress, or heartbeats that no collection stops.

**Test.** `ReplayFailoverTest.replayEndsIfEachLeaderComputesHalfOfItsPart` is expected to fail. `replayEndsWithTheFirstLeaderThatLasts` shows that twelve such elections cost the survivors no execution. No test has the profile's option.

## What is left

**The default young generation of 25% lengthens G1's pauses in a large heap.** [`ReplayBenchmark`](../replay-cpu.md) ran with the 7 GiB of `incident.yaml`, on 4 busy cores. It has two engines and the executors in one JVM.

| `G1NewSizePercent`, single runs without the benchmark's own full collection | pauses | their sum, s | the longest, ms | its CPU s |
|---|---|---|---|---|
| 5, as in `76ec455c` | 42 | 5.0 | 212 | 0.17 |
| 10 | 20 | 3.3 | 329 | 0.24 |
| 25 | 8 | 1.5 | 329 | 0.30 |
| 25, without priority at a load average of 200 | 6 in the replay | 2.3 | 661 | 0.34 |

So the margin to the timeout is smaller, and a starved machine can exceed it. The default stays: no election was seen with it, and these single runs show no better value. An absolute limit would have to know the heap's size.

Shards have the serial collector by default, so their code cache can start a full collection too. In `incident.yaml` that takes under 10 MB of code. It causes no election, and its cost for a hold was not measured.
