# Tail latency: collections and deoptimization

**Problem.** At 30,500 requests/s, the p99 of a 4 s window varied by a factor of 2, and once per run it was 350-500 ms. That hid the cost of
tracking, which has a budget of 1 and 5 ms. [The always-on cost](always-on-cost.md) had left this stall unexplained.

All runs are `full.yaml` with 200,000 commands of history, on 30 or 32 cores of one machine, with `-Xlog:deoptimization=debug,gc,safepoint`.
Each variant ran once, and three of the runs without the AOT cache. [Performance](measurements-to-0.2.md#one-machine) has the repeated runs of the result.

## The stall

About two minutes after their start, shards and log nodes deoptimized Netty's write path within 2 s, at `speculate_class_check` traps.
The traps are for a new type of buffer and of promise, which only the close of an idle connection uses. Compilation rose from 0.7 to 4.2 cores.

With `-XX:-UseTypeSpeculation`, the 86 shards deoptimized 9 times in the last 100 s of a run, and none of 23 windows had the stall. The option
belongs in `jvm.options`: given only at run time, it makes the JVM refuse the AOT cache.

**Wrong guess:** that the benchmark's request for the counters caused it. Warming that path had changed nothing.

## Young collections

Shards with many keys paused 37-53 ms every 1.7 s. About 20 shards were paused for 1 to 2.6% of the time, and a checkout passes through
six of them. A cached key was 7 objects and 5 more per field, each write left two new ones, and survivors were copied up to 15 times.

| change | measured | kept |
|---|---|---|
| A key is 5 objects, and a field 1. Integers are written in place, and loaded names are shared. | The longest pause of any shard fell from 95 to 63 ms. | yes |
| `-XX:MaxTenuringThreshold=1`, on every other shard of one run | Median pause of gateways 8.2 instead of 14.3 ms, and of supporting shards 2.1 instead of 3.9. | in the profiles that set `-Xmn48m` or more; not measured with a small young generation, where it would promote running calls |
| `-Djdk.trackAllThreads=false`, in the same run | no difference | no |
| On log nodes, the same threshold, also with 6 collector threads | Median pauses of 18-28 ms, against 25-28. | no |
| ZGC on log nodes | Pauses under 2 ms. | no: a leader pauses for 0.4% of the time, and the tracer was not measured with it |

With the first two rows and the [acknowledgements in shared memory](always-on-cost.md#the-gap-to---no-tracking), the windows' query p99 fell from 42-52 to
31-33 ms, and the command p99 from 120-133 to 85-98 ms. The first row, with the second on half of the shards, gave 43-49 and 117-125.

At 45,000 requests/s, three alternating verified runs compared commits `7ebb4c7` and `a7e2f28`.
The later one also has the [cheaper catch-up rounds](tracer.md). Each repair had a log leader killed.

| | before | after |
|---|---|---|
| query p99 before the repair, ms | 125, 162, 95 | 33, 34, 33 |
| command p99, ms | 191, 276, 186 | 106, 106, 102 |
| CPU per call, µs | 47.4, 47.0, 47.9 | 45.6, 45.4, 45.9 |
| repair, s | 21.9, 20.0, 18.6 | 18.7, 16.9, 16.2 |
| worst window | 0.56, 0.80, 0.86 | 0.88, 0.90, 0.89 |

## During a repair

CPU by thread, every 0.4 s, showed that the shards' compilers took more than twice as much as the tracers.

- **At the first staged read**, `StagedFeed.isObserved` linked a lambda. That discarded the compiled code of the whole step, 183 times in one
  run, and C2 took up to 9 cores for 2 s. With a loop instead, and more classes in `RepairWarmUp`, it takes about 2 cores.
- **When the sweep starts**, compilers still take 15 cores for a second, now without a deoptimization: 74 JVMs each compile about 100 new
  methods. Throughput falls to a fifth in that second, and then catches up.

| attempt | result |
|---|---|
| Compiler threads at `nice` 10 | No gain, and one safepoint took 273 ms to reach. The worst window was 0.28. The run also logged every compilation, which costs CPU. |
| Spreading the starts of small sweeps over 2 to 3 s | Not built. It would lengthen every repair whose largest sweep is shorter, and helps only where dozens of JVMs share a busy machine. |
