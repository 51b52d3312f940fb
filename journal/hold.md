# The hold

**Problem.** `longest_hold_millis` was 833 on `medium.yaml` and 630 to 910 on many machines, against a target of 250. The fence itself
took 0.1 to 0.2 s. [We suspected deoptimization](many-machines.md#the-compiler) for the rest. Most of it was lookups.

## Method

A patched build recorded each event of the fence, and each shard's CPU time and steps per tick. The JVMs logged deoptimizations,
compilations, class loads and safepoints. The runs are `medium.yaml` with a history of 300,000 or 400,000 commands, and the first repair of new
JVMs. Each column is one run. Other work shared the 32 cores, at a load average of 40 to 180, and the tracer and the sweep changed between
runs. So the gains below are intervals and counts within a run, not differences between the runs' holds.

Milliseconds after the coordinator starts the attempt, for the last of 74 shards or 2 groups:

| event | A: 0.1.0 | B: local lookups | C: key reservations | D: new sweep | E: delayed sweep | F: trap limits, pre-touched heaps |
|---|---|---|---|---|---|---|
| shards hold commands | 18 | 32 | 43 | 63 | 80 | 17 |
| no command step runs | 18 | 32 | 123 | 81 | 157 | 40 |
| the round is complete | 133 | 227 | 289 | 182 | 270 | 64 |
| shards have activated | 263 | 341 | 497 | 308 | 381 | 127 |
| half of the held calls have started | 1,050 | 321 | 417 | 271 | 374 | 115 |
| all have | 1,168 | 422 | 509 | 459 | 416 | 140 |
| **longest hold** | 1,134 | 362 | 462 | 390 | 333 | 122 |

On 264 shards on many machines at 45,000 requests/s, the code of run D had a hold of 207 ms, against 629 and 897 before.

## Causes and changes

| cause | evidence | change | gain |
|---|---|---|---|
| A held command that had already started needed a lookup in its group. The lookups queued behind the sweep's records, and were sent again. | In A, the first answer came 180 ms after the first question, and half of the held calls waited 790 ms beyond the last activation. | The group sends the members of the last 2 s with the activation: `RecentMembers`. | From the last activation to the last release: 905 ms in A, 12 to 151 ms since. No lookup was sent in B to F. |
| Each first message of a type generated its codec, and each first lambda its class, once per hop. | A loaded about 800 classes in the shards and 70 in the log nodes within 600 ms of the attempt. | Those codecs are generated at start-up. The AOT cache is trained on a repair under traffic, with a sweep. | E loaded 6 classes between the attempt and the sweep. |
| The JVM ignored the AOT cache on other hosts, because the copied jars had other times. | 14 shards of B ran without the cache. They were the slowest to release, by up to 70 ms. | `bin/untaint` resets the jars' times. | |
| The fenced round began by tracing all that had arrived since the round before it. | | Tracers catch up while the shards reach the fence. | That first call, 10 to 150 ms, now overlaps with the wait. |
| The sweep's code was interpreted and compiled while the released calls ran. | In A to D, steps per 100 ms fell from about 14,000 to between 1,100 and 3,600 after the activation. | The sweep starts after as long as the hold took, at most 300 ms. | In E, at least 10,000 steps per 100 ms while the released calls ran, and 6,800 at the start of the sweep. It adds that delay to `repair_seconds`. |
| The activation takes branches that no call has taken, so compiled code is discarded. | In C, each shard lost 22 optimized methods, among them `Admission.tryStep`. | See [the compiler](#the-compiler). | |
| Young collections touched new memory, which is slow on a virtual machine. | Pauses of 280 to 390 ms on log nodes, with 0.02 s of user time. One of 104 ms fell into B's fence. | The profiles pre-touch their heaps. | No log node paused in F's fence. |
| A concurrency limit from an earlier slow period refused the requests that queued behind the fence. | F had 1,105 refusals during the repair, and its worst window was 0.94. | During a hold and for 1 s after it, limits do not adapt, and admit four times as many. | The next run had a hold of 103 ms, 821 refusals and a worst window of 0.966. We did not record when the refusals occurred, so this is weak evidence. `ConcurrencyLimiterTest` shows the effect. |

**The figure was too low.** A shard reported its longest hold when its sweep ended, and a hold could end later. One run reported 861 ms for a
hold of 928. The finish record now follows the last hold. A query that waits for the activation also counts now. A hold still
includes the wait for the key's lock after the release.

## The compiler

Within one run, the generated services' shards, which have equal load, got different options. CPU is in microseconds per step.

| run | options | shards | event loop, before the repair | process, before | process, first 0.6 s | process, next 2.4 s |
|---|---|---|---|---|---|---|
| B | none | 14 | 72 | | | |
| | trap limits of 0 | 14 | 78 | | | |
| | no optimizing compiler | 14 | 119 | | | |
| D | none | 19 | 77 | 126 | 366 | 275 |
| | trap limits of 0 | 18 | 81 | 106 | 351 | 264 |
| | six methods of admission not inlined | 19 | 75 | 121 | 353 | 288 |
| E | none | 28 | 60 | 95 | 338 | 248 |
| | **trap limits of 0, classes initialized** | 28 | 63 | 92 | 282 | 145 |

- **The trap limits alone gain nearly nothing**, which is why they had not helped on many machines. C2 also emits a trap for a call into a class that
  is not initialized, and for an exception handler that has never run. One such trap in `tryStep` is enough: its callees existed only inlined,
  and are all compiled again. `RepairWarmUp` initializes those classes, and `-XX:-ProfileExceptionHandlers` removes the other kind.
- Together they lower a shard's extra CPU in the 3 s after the activation from 570 to 250 ms. The rest is the sweep and its compilation. They
  cost the event loop 5%. The process used less in both runs, probably because it also recompiles less while it warms up. A JVM that has run
  for hours was not measured.
- Preventing inlining failed: the traps are spread over too many methods.
- In B, a variant with `-XX:-ProfileExceptionHandlers -XX:-UseTypeSpeculation` lost the AOT cache, which was trained without them. So the first
  option is in `jvm.options`, which the training uses too.

## What failed, or remains

- **Throughput still falls to 20 to 60% for about 400 ms** when the sweep starts, on a machine without spare cores. Every shard then compiles the
  sweep: 4,000 to 5,000 compilations in all. [A lower priority](tail-latency.md) for the compiler's threads did not help.
- **Pre-touching a G1 heap that can grow** made pauses of 826 and 1,013 ms in D and E. The profiles fix the log nodes' heaps.
- **Key reservations lengthen the fence.** A step that waits for confirmations counts as running, so shards reach the fence one commit later.
- Activating before the group has logged the decision would save 10 to 20 ms. A successor could then accept an activation record of an epoch that it
  does not know, so we kept the order.
- We did not time a second repair in the same JVMs. The shards without the optimizing compiler answered the same question: their event loop
  used 119 µs per step before the activation and 126 after it, against 72 and 134.

## The selective fence

It would hold only commands on keys with a staged compensation, besides members and old commands. In the 3 s before B's activation we recorded,
for each command step, whether its key had one:

| | all | on such a key | share |
|---|---|---|---|
| command steps | 99,752 | 35,244 | 35% |
| clients' commands | 5,466 | 4,421 | 81% |
| child requests | 3,174 | 2,915 | 92% |

So it would still hold at least 85% of the commands that the full fence holds. They read the dirty configuration key, or add to the fee counter.
Those keys are used every millisecond, so some command would wait for the whole fence, and `longest_hold_millis` would not fall. It could rise,
because commands that keep running can add members, and so rounds. The commands that it spares are at most 4% of the clients' requests, and a
hold of under 250 ms does not make them miss the ratios' deadline of 1 s. It helps no target on this workload, so it is not built.

## Initializing all classes

The goal is a command p99 during a repair of twice that before. **It is missed:** on the scaled `medium.yaml` of [turn pacing](turn-pacing.md#pacing-only-while-cpu-is-short) it is 5 to 13 times.
In a `perf` profile of such a repair, C2 had up to 45% of the 6 cores, C1 up to 14%, and the background pools with the tracer up to 19%. The slowest queries all end shortly before `done`,
so they probably wait for their keys' reconcilers.

| attempt, one run each | result |
|---|---|
| `RepairWarmUp` initializes every class of three modules. Its list had missed those of replay, so each shard lost its compiled admission. | Kept. The 13 shards deoptimized 5 times during the repair instead of 23. A start takes 0.1 s more CPU. No gain in the p99 was measurable. |
| A scheduler slice of 0.5 ms for the event loops and Raft's threads (`sched_setattr`), so that they preempt compilers | Command p99 of 508 ms, against 512 and 544. Not kept. |
| A compiler directive that excludes C2 during a repair | Not built. We expect a method that is refused once to stay without C2 until a restart, also one of the hot path. |
