# Pacing the event loop

## Problem

At peak, a shard gets a message about every 80 µs, from many peers. One flush per turn of the loop coalesces nothing
when each turn has one message. The loop sleeps between messages, so each costs a wake-up as well as its system calls.

## Options

A busy loop can sleep until a fixed interval has passed since its last turn. Senders then need not wake it, and it
handles several messages per turn. These are single runs of the mesh of [handler-scheduling.md](handler-scheduling.md),
where a request is nine sequential calls, on a machine that other jobs were using.

| interval | load average | CPU per call | request p50 / p99 |
|---|---|---|---|
| none | 26 | 76 µs | 2.3 / 9.6 ms |
| 250 µs, always | 34 | 48 µs | 4.7 / 9.8 ms |
| 500 µs, always | 39 | 40 µs | 7.5 / 10.8 ms |
| 1,000 µs, always | 38 | 42 µs | 14.4 / 22.2 ms |
| none | 76 | 55 µs | 11.8 / 50.5 ms |
| 250 µs, while busy | 73 | 64 µs | 6.7 / 14.5 ms |

We expected a gain at any load. On the oversubscribed machine there was none in CPU, probably because waiting for a core
already batches. The load also rose during the first series, so a part of its gain may have that cause.

## On Tamberlo

We first chose a fixed 250 µs. On Tamberlo it gained nothing that we could measure: turns were already further apart than that, because a
loop waits for a core. These are unverified windows of 5 s on one running cluster of `full.yaml`, at 30,000 requests/s on an idle 32-core
machine. Latency also drifted down as the JVMs warmed up.

| interval | shards' CPU per call | query p50 / p99 | command p50 / p99 |
|---|---|---|---|
| none | 66.5 µs | 26 / 85 ms | 95 / 217 ms |
| 1,200 µs | 56.9 µs | 10 / 31 ms | 48 / 94 ms |
| 2,000 µs | 52.7 µs | 13 / 39 ms | 55 / 115 ms |
| 3,500 µs | 47.1 µs | 18 / 47 ms | 57 / 136 ms |
| 8 x (overrun - 120 µs), at most 2,000 µs; two windows | 59.5, 60.6 µs | 17 / 68, 10 / 35 ms | 75 / 172, 45 / 91 ms |
| **16 x (overrun - 100 µs), at most 2,000 µs** | 58.9 µs | 14 / 52 ms | 58 / 136 ms |

## Decision

The [last section](#with-shared-memory) has the present formula.

On a machine that is short of CPU, a long interval lowers CPU and latency together. On an idle one it only adds latency. So `TurnPacer`
derives the interval from how far its sleeps overrun, which is the wait for a core. At 10,000 requests/s that saves 19% of the shards' CPU,
and raises the query p50 from 2.9 to 5.7 ms. Log nodes are not paced, because each link of a taint chain that crosses groups would pay the delay.

`-Duntaint.maxTurnIntervalMicros=0` turns it off.

## With shared memory

[Cheaper calls](shared-memory.md) shortened the wait for a core, and the loops spent the saving on more turns. These are single unverified
runs on an idle 32-core machine, with `x` for the overrun less 100 µs. The turns and cores are those of the 78 loops that are not gateways.

| requests/s | interval | turns/s | cores | query / command p99, ms |
|---|---|---|---|---|
| 30,000 | 16x, at most 2 ms | 74,000 | 8.9 | 24 / 84 |
| 30,000 | 64x, at most 2 ms | 37,000 | 7.8 | 29 / 74 |
| 30,000 | 32x, at most 3 ms; a later commit, and the host took CPU time | 26,000 | 7.9 | 47 / 100 |
| 45,000 | 16x, at most 2 ms | 48,000 | 9.2 | 39 / 118 |
| 45,000 | 64x, at most 3.5 ms | 23,000 | 7.4 | 45 / 109 |

So a turn costs 30-70 µs, and longer intervals can shorten commands, probably because the log's threads then get a core sooner. But 3 ms
raised the latency while 11 cores were idle. The interval is now 64x up to 2 ms, and stays there until 16x exceeds it, up to 3 ms.

## Failure: sequential calls of a command

`ShapesBenchmark` timed 9,999 sequential reading calls at 1.8 s in a query, and at 3 to 15 s in a command. We suspected a commit per call.
But the pacer recognized a sequential caller by having one event per turn, and a command's shard has two, because the log acknowledges its reads.
So each call waited for a whole interval. The first fix required more than two events per interval.

The three variants ran at the same time, three times, at a load average of 30 to 90:

| pacing | the command, s | the query, s |
|---|---|---|
| above one event per interval | 23.2, 22.8, 20.4 | 1.0, 4.4, 1.7 |
| none | 1.1, 3.6, 1.3 | 1.1, 3.3, 1.2 |
| above two | 2.1, 3.7, 1.8 | 2.3, 3.6, 2.0 |

**That fix cost CPU elsewhere.** On `medium.yaml`, lightly loaded shards were no longer paced either. The pacer now keeps the threshold of one.
Between one and two events per interval it leaves every ninth window unpaced, and pauses only if the rate then triples.
Each fix ran three times on `medium.yaml`, alternately with commit `7ebb4c7`. Both also have the changes of [tail latency](tail-latency.md).

| fix | CPU per call, µs: `7ebb4c7` | with the fix | query p99, ms: `7ebb4c7` | with the fix |
|---|---|---|---|---|
| above two, `719efab` | 92.6, 93.0, 91.6 | 99.6, 101.8, 100.2 | 12.1, 11.7, 13.4 | 12.8, 15.3, 12.3 |
| **an unpaced window, `c4def09`** | 89.9, 89.8, 93.9 | 92.1, 92.3, 89.2 | 14.3, 12.0, 12.0 | 14.6, 13.2, 14.7 |

The command takes 2.2 to 4.2 s with the second. The query p99 is a little higher with both, in overlapping ranges, and we did not find out why.

A closed loop of more clients is still paced: with the first fix, 32 of them got 5 to 19% less throughput than without pacing.

## Pacing only while CPU is short

The pacer also paces beside idle cores, since sleeps overrun there too. The goal was 0.3 times the query p50 and 0.5 times the command p50, at no more CPU per call. **It is missed.**

`CpuShortage` measures the idle share of the process's cores and of its quota. The pacer's interval and the spacing of Raft entries were multiplied by it.
All runs are `medium.yaml`, verified and alternating. The second pair is scaled to 13 services and 1,000 requests/s on a busy machine, where the JVMs still compile.

| cores | version | CPU per call, µs | query p50, ms | command p50, ms |
|---|---|---|---|---|
| 32, idle | `4a12fc92` | 110, 110, 108 | about 7 | about 28 |
| | `8433b633`, with many other changes | 196, 199, 199 | 2-4 | 18-28 |
| 6 | `5bd6985f` | 260, 273, 246 | 7.0, 6.2, 6.4 | 32, 26, 28 |
| | that, with only the changes of pacing and [class initialization](hold.md#initializing-all-classes) | 313, 291, 302 | 2.2, 5.0, 1.1 | 28, 28, 14 |

So it is a trade-off. The default batches as before, and `-Duntaint.preferLatency=true` selects the other design. The quota's branch was not run in a container.

We expected the doorbell to be the cost of a wake-up. In a `perf` profile of the 6 cores, the event loops, Raft and the generator had about 43% of the time, and all system calls 11.5%, of which sends were 2.9 and `epoll` 1.4.
A cheaper doorbell could thus save under a tenth, so it was not built. We infer that the rest is code on cold caches, which only batching or fewer JVMs amortize.

**Not tried.** The CPU against `--no-tracking` was not measured again. The commit that a resubmittable command's outcome costs remains. Overlapping it needs a reply before the callee's write is durable.
