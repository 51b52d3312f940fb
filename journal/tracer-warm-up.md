# Warming up the tracer

## Problem

A log node runs the tracer for the first time during the incident. On 24 machines, compiling it took 2 to 3 cores of each leader for 3 s
([many-machines.md](many-machines.md)), and until then it ran in the interpreter or with profiling.

## Options

| option | why not |
|---|---|
| method profiles in the AOT cache | Every process then compiles the hot methods of all roles as it starts ([start-up.md](start-up.md)). |
| a synthetic history at start-up | Every node would pay, also on 2 cores. A history in memory has other classes than the store, so the code would be compiled again. |
| **a trace of the node's own history** | chosen |

The first two were not measured. `WarmUpTrace` takes every second request from a slice of the last 64 MiB as members, traces them with
feeds and a tail scan, and discards the result. It does that for 8 slices, on one thread. A leader starts it once per term, when it has
that much history, has led for 10 s and has no run. A run ends it. So a small cluster never pays, and start-up is unchanged.

## Measurements

`TracerBenchmark -Dprofile=full -DwarmUp=true DIRECTORY 4 3000000 0 1 1`, single runs at a load average of 45. Compile time is the elapsed
time of the compiler threads, with their waits for a core.

| slices | warm-up, CPU s | first trace: s | CPU s | compile time, s | second trace: s | CPU s |
|---|---|---|---|---|---|---|
| none | | 13.7 | 44.9 | 22.7 | 9.5 | 26.5 |
| 4 | 13.6 | 11.7 | 34.5 | 10.0 | 8.1 | 21.8 |
| 16 | 20.5 | 10.4 | 32.4 | 8.8 | 6.9 | 22.6 |

With 8 slices and a load average near 100, the warm-up took 15.8 CPU seconds, and the first trace 33.8 instead of 36.9, with a quarter of
the compile time. The gain is about the same for any closure, so it matters most with many groups.

The rest of the first trace's extra cost is, we assume, page faults, checksums, and branches that the warm-up did not take. Here it saw one
group's history, and the trace four. A follower is not warmed up, so a repair that starts right after a failover is cold.

## Slices from older runs

A first trace still took three times the CPU of a later one. JFR showed 175 deoptimizations and 776 optimizing compilations in it. The last 64 MiB are in small runs, so the warm-up
had met no tree of summaries, no later run and no direct read. Some of the deoptimizations were the benchmark's own: it warmed up with another class of reader than it traced with. The rows below have that fixed.

`IncidentBenchmark trace DIRECTORY 4 warm-up cold` on the history of [creations](creations.md#results), two runs each, at load averages of 50 to 95. So only CPU seconds are given.

| variant | warm-up | first trace |
|---|---|---|
| slices in the last 64 MiB | 15.6, 16.9 | 4.6, 5.2 |
| the same, and half the rounds select by principal | 17.3, 16.7 | 4.9, 4.3 |
| slices over 256 MiB, with principals | 21.2, 19.3 | 3.5, 3.5 |
| slices over 1 GiB, with principals | 21.2, 23.0 | 3.0, 3.0 |
| **slices over 1 GiB** | 25.2, 23.3 | 4.1, 2.7 |
| the last 64 MiB, with trap limits of 0 | 15.5, 16.4 | 2.9, 2.9 |
| a JVM's third or fourth trace, for comparison | | 1.5 to 2.1 |

Principals gained nothing by themselves. Trap limits gain as much as the span, but would change all code of a log node, and [cost a shard CPU](always-on-cost.md). Their cost on a log node was not measured.
The warm-up now also reads timelines of that gigabyte from the disk, once per process.

## More rounds for a large history

On the [incident's real machines](removal-speed.md#profile), a leader's compilers still used 7 CPU s during the first round. So the slices are now traced once per 2 GiB of history, up to five times.
These are two runs each of `IncidentBenchmark trace DIRECTORY 8 warm-up cold cold`, on that entry's typical history, with trap limits of 0.

| CPU seconds | warm-up | first trace | second trace |
|---|---|---|---|
| once | 23.1, 23.0 | 4.8, 4.6 | 3.6, 3.4 |
| five times | 46.1, 45.0 | 3.8, 4.0 | 3.6, 3.5 |

The elapsed times overlapped. The exchange, the saving of members and the feeds' transfer are still not warmed up.
