# Holds behind reconcilers and slow shards

This entry is model-written.

## Problem

A removal of `medium.yaml` with 500,000 commands took 4.2 s, with a longest hold of 1.5 s. At full size, commands were held for 2 to 5 s, and 0.7 and 2.1 s of two runs were unexplained.

All figures are from a machine with a load average of 50 to 130, so counts and CPU times mean more than seconds.

## Reconcilers

In a run with 12 services, every shard but one had resolved its effects 0.3 s after the commit. The payout shard needed 2.7 s for its 12,627 reconcilers, and the hold was 1,657 ms.

A scratch program isolated that shard: a real `Shard`, RocksDB and handlers in a new JVM on 4 cores, with a log that commits in 10 ms. It had 1,000 calls/s on skewed keys, and a fence of 100 ms.
"Slowest call" covers all calls from the fence to the end.

| reconcilers, keys | code | done, ms | event loop, CPU ms | slowest call, ms |
|---|---|---|---|---|
| 12,600, 700 | `76ec455c` | 844 | 552 | 634 |
| | `f9106a07`, three runs | 579, 856, 1,064 | 442, 548, 580 | 501, 718, 1,033 |
| | oldest call first, waiters per key, early codecs | 616, 812 | 449, 473 | 272, 339 |
| | and no check per acknowledgement, one batch per slice, a later sweep | 541, 548 | 407, 428 | 203, 207 |
| 100,000, 5,000 | `f9106a07`, with a profiler | 33,320 | 25,895 | 27,831 |
| | the first three changes | 6,467 | 3,022 | 1,576 |
| | all | 4,732 | 3,477 | 1,166 |

[The bug's entry](bugs/reconcilers-hold-calls.md) has the causes. The changes within a row were not timed one by one.

The benchmark itself ran with 12 services, 2,000 requests/s and a generated history, on 16 cores that it shared. Each row is one verified run. The busiest event loop got only 0.23 to 0.39 of a core,
and the plan, which these changes do not touch, took 2.6 to 10.6 s. So these runs **show neither goal**: 0.7 times the seconds, and a hold of 250 ms. The old holds leave out the calls that arrived after the activation.

| pair | code | plan, s | from the commit to `done`, s | busiest event loop in that time, CPU s | longest hold, ms |
|---|---|---|---|---|---|
| 1 | `f9106a07` | 8.3 | 3.2 | 0.96 | 1,657 |
| | new | 10.6 | 2.9 | 0.80 | 1,086 |
| 2 | `f9106a07` | 4.0 | 2.0 | 0.74 | 349 |
| | new | 3.1 | 1.6 | 0.57 | 332 |
| 3, with four times the queries on that shard | `f9106a07` | 8.7 | 2.9 | 0.94 | 2,524 |
| | new | 2.6 | 2.7 | 0.71 | 1,200 |

**Wrong guesses.**

- That the digests of payloads had added a cost. A removal computes none, since it has no emit to match, and `76ec455c` was no faster. A replay's digests were not timed.
- That most of the time is cold code. Warm, a reconciler costs the event loop 30 to 35 µs, and cold 33.

**What stands in the way.** The rest is flat: encoding three records takes 16% of the event loop, the virtual thread 10%, and the child's outbox entry, delivery and completion 20%. A reconciler appends 575 bytes.
So `done` still needs about 0.45 s per 12,600 reconcilers on one shard, and under steady traffic the slowest call waits for a quarter to half of that, and for longer if the shard lacks CPU.

| option | verdict |
|---|---|
| Run reconcilers during the staging, and only record them after the commit | It saves the quarter that runs them, and needs a second way to run a step. |
| Record a pairing once, with its reconciler's step | It would save a record and a third of the bytes. Stores, feeds and reports all read the first record as the pairing, so it changes a format. |
| Let queries pass a reconciler that only sends | Nobody knows that before it has run. |

## The probe

A staging round waited for the response to a directive that was sent after its start, and a shard has one probe at a time. So a slow shard first answered an older one, which counted for nothing.
Now any response after the round's start counts, if it shows whether the shard is slow. That is one response of a shard whose speed is known, instead of two, and two for one that has just become slow.
The timeline has the step `probed`. Whether this was the unexplained time is not measured.

Accepting a response from just before the round was rejected. The round's length is set by the shards that are slow now, and those have no recent response.

## A replay with a slow shard

Simulated milliseconds, with two shards and 20 commands/s on each. Messages to the shard without forged values take longer.
A removal holds the other shard for 10 to 13 ms from 250 ms on, since it [fences a slow shard first](slow-shard-fence.md).

| delay | done, before | after | staging rounds, before | after | hold, before | after |
|---|---|---|---|---|---|---|
| 0 | 200 | 200 | 1 | 1 | 21 | 19 |
| 100 | 800 | 650 | 1 | 1 | 319 | 216 |
| 250 | 4,700 | 1,600 | 13 | 2 | 767 | 516 |
| 400 | 5,700 | 2,500 | 9 | 2 | 1,220 | 817 |
| 700 | 8,500 | 4,300 | 7 | 2 | 2,123 | 1,419 |

The rounds are the gain of the fence's rule, and the hold that of [the skipped confirmation](bugs/replay-waits-for-slow-shard.md). With a chain of live writes on the slow shard itself, each link costs a round trip:
at 250 ms the replay now ends after 51 s, and before it had not after 200 s; at 400 ms after 114 s instead of 126, and at 700 ms neither version had ended after 200 s.

## What stands in the way at full size

| time | obstacle |
|---|---|
| the hold | A removal needs one response of the slowest shard, and a second if that gets a compensation. A replay needs two. A bound that is independent of shards needs a second protocol. |
| rounds | Ending a round without its slow shards was not built. The rule needs two rounds that wait for them, so their number would stay the same. |
| the creation, 0.4 s | It is an HTTP call to every group's leader for its newest request, and two commits. On the busy machine it took 0.17 to 0.72 s, and later creations were hardly faster than the first. |
| from the commit to `done`, 1 s | `done` promises that every shard has activated, so it waits for the slowest once more. |

That protocol would fence the log leaders instead of the shards. An early drain of slow shards would not help a replay, since the requests of other shards call them.

## Tracing on followers

It was not attempted again. [The prototype](removal-speed.md#redesigns) that gave followers the joins gained nothing, because the leader still parsed every row and ran all folds.
[The bound](repair-redesigns.md#one-groups-cold-trace) for three whole tracers is a factor of 2.4.

| design | gain | needs |
|---|---|---|
| The one tracer runs on a follower | It gets 3.2 idle cores instead of about 2, by the full-size run's shares. | `TraceInput` and `TraceOutput` as messages. The follower awaits the round's end offset. Member lookups become asynchronous. |
| Each replica traces the keys of a third of the shards | Up to 2.4 | The above, and three times as many participants in `MemberExchange`, each of which holds all members. |

Both would trace only round 1 elsewhere, since a fenced round must not wait for a follower. But a tracer's folds are in its memory, and cannot be handed over, so the leader would fold all again or the follower stays in the fence.
The write column is ordered by request, so each of three tracers would read all of it: 28% of the CPU time and over half of the bytes would not divide. That needs runs that are partitioned by shard, which changes a stored format.
