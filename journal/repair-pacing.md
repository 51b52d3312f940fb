# Pacing a repair

Live calls come first, but every pause adds to `repair_seconds`.

## The sweep

The sweep applied one batch per task, but the event loop runs the tasks that are queued before it polls the network again. A faster sweep
keeps that queue full until it must wait for the log or the store. So `RepairPacer` ends each slice with a timer of 1 ms.

`SweepBenchmark DIRECTORY ledger 1000000` under 1,000 queries/s, three runs of both variants side by side, at a load average of about 55:

| | query p50, ms | query p99, ms | sweep, s |
|---|---|---|---|
| only the limits on the backlogs | 4.0, 5.0, 4.6 | 33, 33, 32 | 4.3, 5.1, 4.6 |
| **with slices** | 0.8, 1.5, 1.2 | 14, 24, 22 | 4.1, 5.5, 4.8 |

The p99 that remains is mostly the collector's pauses.

- **Slices were first counted in fields**, from 256 upward by 64. A field costs ten times more in the interpreter than later, and a busy loop's
  turn takes 10 ms or more, so no count fitted. A slice now lasts as long as the pause before it, from 2 to 10 ms. In the first 300 ms it lasts a
  third of that. On Tamberlo both took the same time (1,420 and 1,357 ms for 129,000 fields, one run each). The ramp-up was not measured alone.
- **The limit on the log's backlog** was first 512 KiB. That is 14,000 small records, but only four of 64 KiB values, so 256 MB took 500 commits in
  sequence. The limit is now 3 MiB, and each record counts 192 bytes more.
- **Staging is not paced**, but by its window of 16 chunks. When a million fields arrive at once, queries wait 13 ms (p50) for 0.7 s. In a repair,
  most of them arrive over the whole trace.

## The tracer

The tracer had a fixed number of threads, so on a saturated machine it took as many shares of the CPU. Lower priorities are no way out: a
starved thread delays every safepoint of its JVM ([history-store.md](history-store.md)).

Its threads now read their wait for a core from `/proc/thread-self/schedstat`. If that is a quarter of their time or more, `ThreadLimit` cuts
the threads of a parallel phase in proportion, down to an eighth of the cores and at least one. Below a tenth it adds one. The difference
between elapsed and CPU time would also count page faults, and would slow a trace with a cold cache for nothing. Results do not depend on the limit.

All runs were on 8 pinned cores of a machine with other work, so they are rough. `-Duntaint.tracer.coresPerPacedThread=1` turns pacing off.

| | unpaced | paced |
|---|---|---|
| the checker's closed loop, `basic` at scale 4: untainted throughput, 2 runs | 0.50, 0.41 | 0.66, 0.53 |
| the same: seconds of repair | 3.6, 4.0 | 3.5, 4.2 |
| `TracerBenchmark -Ddirty=9`, 12 threads beside 8 busy loops: cores that the tracers took | 1.4-1.9 | 0.8-1.2 |
| the same: seconds | 2.7-3.6 | 4.0-5.3 |
| 12 threads without the loops, at a load average above 40: seconds | 0.7-1.4 | 1.6-2.4 |
| 8 threads, at a load average of about 25: seconds, median (range) | 1.14 (0.93-1.38) | 1.15 (0.94-1.42) |

The closed loop still misses 0.70. We did not separate the remaining causes: two leaders keep a thread each, and in repairs this short every
JVM also compiles, and the fence counts. A duty cycle below one thread was not tried, because it would lengthen the fenced round too.

Reading the statistics around every phase took 2.6% of the tracer's CPU. A thread now reads them at most every 10 ms.

## Pacing by the clients' loss

**Problem.** With both mechanisms above, closed-loop clients on 7 saturated cores kept 54% of their throughput while 3 million fields were
repaired in 14 s: about 60% during the trace, and 22% in the sweep. The promise is 70%. Each mechanism limits one thread, but followers,
collectors, compilers and stores do a repair's work too, and no node knows which others share its cores.

| option | verdict |
|---|---|
| A duty cycle from each machine's idle cores or run queues | Not built. It cannot see a saturated event loop or disk, and would slow a repair whose clients lose nothing. |
| A controller per log group | Not built. A group without live traffic would take the cores of the others. |
| Throughput against its value before the repair | Not enough: when a bulk load ends just before the repair, an idle cluster would repair at the lowest speed. |
| **That, with the demand lowered in proportion to the requests in progress** (Little's law), summed over the cluster | Built: `ThroughputController`. |

Shards keep their own baselines, so a failover of the coordinator loses only the controller's state. The share becomes a pause after each call of
the tracer and each slice of the sweep. Open-loop traffic with spare capacity loses nothing, so its repair runs at full speed.

| step | result, one run each beside other work |
|---|---|
| An integral controller with a target loss of 0.15 | about 85% (97% by the test's baseline, which had a dip), in 45 s |
| A target of 0.18, or 0.10 until the first reaction's loss is made up for | The checker's `basic` at scale 4 on 8 cores: 0.82 in 4.1 s, against 0.69 in 3.7 s before. |
| The same while other work reached a load average of 42 | **No verdict:** the run ended early, most likely at the repair's timeout of 65 s. We kept no log. |
| A loss that remains at 3% of the full speed is taken off the demand | The controller blamed the repair for any loss, and stayed at its floor of 2%. `ThroughputControllerTest` now covers that. |

That version **failed the independent check**, on idle but slower machines. The rest took three more steps:

| version | kept, % | repair, s | cause of the misses |
|---|---|---|---|
| as above | 53, 71, 50 | 23-46 | Shards reported the rate of their last 100 ms, so a stalled one kept counting at full rate. The baseline of 3 s was 20% off in a run that we logged. The repair's own collections counted as another cause. |
| totals instead of rates, a baseline of up to 10 s, and another cause only after 4 s at the floor | 105, 66, 86; on another machine 69-75 in 9 runs | 22-60; 29-38 | At the floor of 2% the sweep still cost a third. CPU time per thread showed why: sealing, snapshots and stores on four nodes do about 15 times the event loop's work. |
| **a floor of 0.5%, slices of 2 ms when slowed, and a target of 0.19** | 79-94 in 9 runs, median 84 | 31-41 | |

The changes within a row were not measured alone. The three runs above 90% had a low baseline, on a contended host.

The cost is the repair's duration on a saturated cluster, about three times as long. That is what the promise implies: the work is the same, and gets a
fifth of the machine.

## Starting at full speed

The trace and the sweep each started at a quarter of their speed, and took up to 1.45 s to reach all of it. Now that share follows the shards' `CpuShortage` before the repair, weighted by their requests,
so a cluster with idle cores starts at full speed. A loss still slows it afterwards. The log nodes' own shortage is not counted.

| check, on 6 cores of a busy machine | result |
|---|---|
| closed-loop clients, 3 million fields, one run | kept 83% of their throughput |
| the scaled `medium.yaml` of [turn pacing](turn-pacing.md#pacing-only-while-cpu-is-short): repair, s | 2.2, 2.5, 1.8 before, and 2.2, 2.7, 2.0 with all changes of that entry |

So no gain was measured there, where compilers saturate the cores during the repair. The change was not timed alone on 32 cores.
