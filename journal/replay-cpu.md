# The CPU of a first replay

This entry is model-written. The goal was a third of the 39.8 s of `medium.yaml` with 500,000 commands, and a third of the CPU per rerun. **It is missed:** a smaller run takes 69% of its time, and its first round 57% of the CPU.

The engine's own work was only a fifth of a first round. Compilers took three fifths, and the collector an eighth. So the gains are in the JVMs' options.

| name | what | noise |
|---|---|---|
| cluster | `medium.yaml` with 12 services, 200,000 commands, 4,000 requests/s for 16 s before the replay, and log heaps from 256 MiB. Round 1 has 43,000 reruns. | 16 cores, 90% busy with other jobs |
| process | `ReplayBenchmark DIRECTORY 8 1 medium history.commands=200000 history.distinct_queries=3`, with 2 GiB and a pause goal of 20 ms. It has 38,437 reruns. | 4 busy cores. CPU seconds by thread, single runs, within about 10%. |

## Where the time goes

The cluster, before at `f9106a07`, and after at `c4f6557f`, which also has other changes of the exchange and of chains. Each cell has two runs. The first run after was verified, and the others ended before their oracle.

| | before | after |
|---|---|---|
| **`repair_seconds`** | **34.4, 30.0** | **22.8, 21.4** |
| the limit of round 1: the CPU below, on the 10 cores that the live traffic would leave on an idle machine | 20, 17 | 11, 10 |
| throughput ratio | 1.00, 1.00 | 1.00, 1.00 |
| query p99 during the repair, ms | 83, 73 | 66, 62 |
| command p99 during the repair, ms | 374, 310 | 277, 246 |

Seconds since the submission at which half, 90% and all had ended, in each first run.

| phase | of | before | after | why the last were last |
|---|---|---|---|---|
| round 1 | shards | 23.9, 24.0, 24.1 | 16.0, 16.1, 16.1 | All end with the engines. Those were inside a call for 96% of it, and no shard had tasks for over a third. |
| round 2 | shards | 30.1, 30.1, 30.1 | 19.1, 19.1, 19.1 | The same. |
| further rounds, the drain and the fence | | until 32.4 | until 21.1 | round trips |
| effects and sweep | shards | 32.6, 33.1, 34.4 | 21.2, 21.7, 22.8 | More work: one shard pairs all changed emails. |

| CPU seconds in round 1 | before | after |
|---|---|---|
| both engines | 40, 35 | 36, 34 |
| the leaders' compilers | 81, 66 | 23, 23 |
| the leaders' collectors | 23, 22 | 11, 11 |
| replayed handlers | 11, 10 | 12, 11 |
| the services' compilers, which also ran on 0.4 to 0.8 cores before the replay | 44, 38 | 26, 24 |
| **all of these** | **199, 172** | **108, 103** |

The engines' threads waited for a core 1.4 to 1.7 times as long as they ran, and not for the disk. Collections paused each leader for 3.0 to 3.9 s of the whole repair before, and for 1.2 to 1.7 s after.

## What each change gained

| change | before | after | measured in |
|---|---|---|---|
| **Less inlining on log nodes** | C2 31.9 s, engines 29.6 s | C2 12.9 s, engines 28.5 s | process, together with a tenuring threshold of 1 that gained nothing |
| **A young generation of at least 25%** | collector 18.1 s, engines 28.8 s | 6.9 s, 25.3 s | process |
| **Executors get only the first compiler** | services' compilers 51 s, handlers 11.5 s | 27 s, 12.5 s | cluster, round 1 |
| A cache of 2,048 decoded records instead of 16,384 | collector 19.9 s | 18.1 s | process |
| Less decoding and allocation, see below | engines 48.4 s with C1, 28.5 s with C2 | 43.5 s, 29.2 s | process. The first pair includes the smaller cache, and the second not the index. |
| One digest for each effect and emit, instead of one per stage | the last shard's pairing 1.9, 1.8 s | 1.7, 1.6 s | cluster, with all other changes. The matcher had half of the planner's samples. |
| The tail is read on all threads (`TailFilter`) | | | Not alone. That scan was 2.3 of the 9% of the engines' samples that were serial. |
| The AOT cache's training includes a replay | 2,882 reruns after 5 s | 3,023 | cluster, so no gain was shown |

- **Inlining.** The engine is a wide tree of small methods. C2 compiled `CallEvaluator.evaluate` five times, with 27 KB inlined in all, and had 900 deoptimizations in a leader.
- **The young generation.** Calls wait for several exchanges, so they outlived the 5% of the heap to which the pause goal had shrunk it. Each collection of 89 MB promoted 15 MB, and missed the goal anyway.
- **Executors.** Each service compiled about 330 methods with C2, for a second of work. A node limit that no method meets makes C2 give up, and needs no directives file.
- **Less decoding.** A request's index reads only headers, and notes the steps with an emit. Revisions are written without a stream. Calls are in intrusive lists, and skip the work for sends, emits and pins that they lack.

## Costs

| suspect | measured |
|---|---|
| a log node's pauses under plain traffic | The same: a median of 20 ms before and 17 after, and a 90th percentile of 46 and 48. With 7 GiB, a replay's [longest pause grows](bugs/code-cache-collection-causes-elections.md#what-is-left). |
| the tracer with the new options | No slower. `TracerBenchmark` with 600,000 commands took 3.4 and 3.1 CPU s at first without them, and 3.6 and 2.6 with them. The twelfth trace took 0.3 or 0.4 in all. |
| a log node's CPU per call after hours | Not measured. On shards, less inlining had [cost 5%](always-on-cost.md), which is why they do not get it. |
| handlers in a replay | 7 to 9% more CPU. A replay of hours would gain from C2, and was not measured. |
| another shape, with the options and the smaller cache | `ReplayBenchmark` with `chain 100000` took 19.9 CPU s before and 11.1 after. Its second replay took 4.2 and 4.6 s of time. |
| a selector without a principal | Its tail's steps are read twice, since any may be marked. |

## The fixes since `76ec455c`

Three runs each on 32 idle cores had them at 4 to 16% more time. The engine does not show that: with C1 it took 49.7 s at `76ec455c` and 48.4 s at `f9106a07`. No call of this workload asks for a field.
Memory accounting (`ContentSizes`) has 1.3% of the engines' samples, and SHA-256 as much. The pairing's digests were a quarter of its planner, which all of `done` waits for, and two thirds of them are gone.

## What failed

| attempt | result, in the process |
|---|---|
| We expected many repeated executions. | 223,000 calls had 253,000 executions, 679,000 evaluations and 650,000 messages. That is near the least for this protocol. |
| The engine's packages get only the first compiler. | C2 18.1 s, since it then compiles their callees, and engines 37.0 s. |
| A tenuring threshold of 1, or of 0 | collector 21.2 and 16.5 s, against 20.9 |
| 768 waiting calls instead of 4,096, and a quarter of the slice | The same CPU in the engines, collector 12.5 s instead of 18.1, but a span of 4.3 s instead of 3.4, and twice the tasks. |

## What stands in the way

| obstacle | measurement |
|---|---|
| A rerun has 5.8 calls, each with three evaluations, an execution, a revision and an encoded form. | 560 µs per rerun when warm. The largest leaf, decompression, has 4%. Much less needs another protocol. |
| Each JVM compiles the replay once. | A leader still compiles for 11 s, and the first 5 s have a fifth of the later rate. [A warm-up](replay-speed.md#what-failed) needs imitated executors and peers, and was not built. |
| An engine uses at most 8 threads, between barriers. | The busiest has a span of 3.0 s for 13.9 s of CPU. More threads were not tried, for lack of idle cores. |
| One thread plans a shard's pairings after the commit. The shard's log line omits that wait. | 42 µs per effect in cold code, a quarter of it in three reads of the store. The other background thread serves live traffic. |
| Later rounds | Round 2 replays what came during round 1. Each further one takes 0.2 s or more in round trips. |
