# Comparisons with 4a12fc92 on an idle machine

**Problem.** Each change of 0.3.0 was timed on a busy machine, with a scaled-down profile. Only a run on idle cores shows what they gain together, and what they cost elsewhere.

**Method.** The two commits run alternately on 32 idle cores, and every run is verified. Tamberlo has gained resubmittable handlers and a reconciler since 4a12fc92. Both cost commits,
so the newer side runs without them.

## b885a990

| run | 4a12fc92 | b885a990 |
|---|---|---|
| `medium.yaml` with half its history, medians of 3: `done`; the sweep's end, s | 2.89 | 2.65; 2.89, within the noise |
| its plan, s | 1.50 | 1.60 |
| its longest hold, ms | 50 | 69 |
| its query and command p99 during the repair, ms | 94, 402 | 239, 592 |
| its query and command p50, ms; CPU per call, µs | 6.2, 26.5; 108 | 7.6, 29.6; 120 |
| half of `incident-local.yaml` on b260f3c4, one run each: `done`; the sweep's end, s | 2.45 | 1.57; 1.85 |
| its summary; with `exposed`, s | 1.9; 6.3 | 2.7; 8.1 |

The newer incident run was not cold: 5.5 GB stayed in the page cache. So only that row gained, and its gain may be overstated. The latencies and the summary got worse, although
each change had gained in its own micro benchmark.

## 8737e64c

The same runs, with each thread's CPU time by kind. Only the gateway's and the statement's handlers lost `RESUBMITTABLE`, since 4a12fc92 has it for `settle` too.

| run | 4a12fc92 | 8737e64c |
|---|---|---|
| `medium.yaml` with half its history, two runs: `done`, s | 3.75, 3.08 | 2.79, 2.79; swept after 3.04, 2.93 |
| its plan, s | 2.01, 1.59 | 1.79, 1.70 |
| its longest hold, ms | 85, 74 | 85, 81 |
| its query p99 during the repair, ms | 132, 115 | 171, 149 |
| its command p99 during the repair, ms | 534, 470 | 589, 568 |
| its query p50; command p50, ms | 8.5, 7.5; 33.0, 29.7 | 7.3, 7.9; 29.5, 31.2 |
| its CPU per call, µs | 122, 115 | 114, 118 |
| the services' optimizing compilers until the plan; after it, CPU s | 3.4, 3.1; 9.5, 9.1 | 5.9, 5.8; 5.4, 5.8 |
| the services' background threads until the plan, CPU s | 1.2, 1.1 | 2.9, 2.8 |
| `incident-local.yaml` with half its commands, one run: the summary; with `exposed`, s | 2.6; 7.9 | 2.8; 8.5, and [not cold](breakdown.md#runs-that-were-not-cold) |

So on `medium.yaml` the hold, the medians and the CPU per call **did not get worse**: the earlier differences are as large as those between runs of one commit. The p99 did, by 10 to 30%. The shards now work
and compile more during the trace, and the peak after the activation is higher and shorter: 330 ms for queries, against 200.

In that peak, the services' compilers run on up to 14 of the 32 cores, while up to 39 event loops wait for a core, and none runs more than half of the time. It is the
[known cost](tail-latency.md) of 74 JVMs that each compile the sweep.

**Wrong guess:** that the cause is the work before `done`, which no longer ramps up. One run had the ramp-up from the activation on, and the sweep only after 500 ms. Its host was
contended, as was its control's, so only the shape counts: the compilers' peak moved with the sweep. The queries had two peaks of about 400 ms instead of one of 690, and the command p99 stayed, at 918 against 924 ms.
It was not kept, and **the p99 is not fixed**.

Compiling the shards' repair code later, with `-XX:CompileCommand=CompileThresholdScaling,dev.untaint.shard.repair.*::*,10.0`, was not kept either. On 12 services and four busy cores, in two
alternating pairs, the services' optimizing compilers took 1.2 and 1.3 CPU seconds until the sweep's end without it, and 1.3 and 1.0 with it. Those compilers were short of CPU, so a gain could be hidden.

## 09eb597f

`incident-local.yaml` with `history.commands=4050000` and `timing.warmup_seconds=35`, which lets the warm-ups end: about 36,500 members, in two alternating, verified pairs.
The host kept the second newer run waiting for 111 s in all, and each of the others for at most 17 s.

| | 4a12fc92 | 09eb597f |
|---|---|---|
| `done`, s | 2.21, 2.34 | 1.22, 1.51; swept after 1.49, 1.79 |
| the first plan; the repair's plan, s | 1.53, 1.53; 1.42, 1.56 | 0.91, 1.25; 0.89, 1.08 |
| the summary, s | 1.77, 1.70 | 1.48, 1.85 |
| with `exposed`, s | 5.85, 5.76 | 4.60, 6.52 |
| longest hold, ms | 40, 34 | 77, 75 |
| query p99; command p99 during the repair, ms | 31, 32; 164, 179 | 62, 59; 220, 259 |
| query p50; command p50 before it, ms | 8.1, 8.0; 32, 32 | 8.7, 14.8; 35, 84 |
| CPU per call while the JVMs still compile, µs | 929, 937 | 1,026, 1,132 |
| read per member, KB | 17.2, 21.3 | 14.1, 13.2 |
| left in the page cache, MB; the older figure counts only mapped pages | 2,337, 504 | 0.2, 0.4 |

The cold repair takes 0.55 to 0.65 times as long, against a goal of a quarter. The summary is on a par with the older one, and far from a third. On this profile the hold and the queries' p99
during the repair have doubled, which was not profiled.

## Two experiments whose code is lost

An event loop for the HTTP ingress, and a [warm-up of the replay engine](replay-speed.md), were unfinished. They stayed on branches that were never pushed, and those no longer exist.
Merge an unfinished branch with `git merge -s ours` as soon as it is abandoned.
