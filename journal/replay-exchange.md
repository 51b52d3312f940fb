# Messages, windows and slow leaders in a replay

This entry is model-written. [At full size](full-size.md#replay) a replay took 457 s, and its machines mostly waited. The goals were a quarter of the messages per rerun, a third of the CPU time, and that no slow
leader sets the pace. **The first two are missed**: [on an idle machine](comparisons-with-0.3.md#the-yardstick) the yardstick has 44% of the messages, and 75% of the CPU time. The third is met only in part.

## The yardstick

`bin/replay-cost PORT DIRECTORY --profile profiles/many-groups.yaml` replays 49,250 requests on 24 log groups, as 108 processes with the first compiler only. It counts TCP segments and CPU time, less their earlier rates.
All runs are single ones, on 16 cores of a machine with a load average of 100 or more.

| commit | seconds | messages per rerun | µs per rerun on log nodes | on services |
|---|---|---|---|---|
| `76ec455c` | 44.2 | 8.05 | 5,619 | 806 |
| `f9106a07` with the changes of `11242ec8` | 52.4 | 10.55 | 6,728 | 1,070 |
| `b5175504`: also the lead's credit, and fewer probes. One election. | 39.4 | 6.23 | 5,107 | 855 |
| `d1d8333a` with counters. Two elections. | 50.9 | 6.48 | 5,994 | 891 |
| the same with heaps of 3 GiB instead of 1. Two elections. | 66.3 | 8.64 | 6,956 | 870 |
| `efdb417c`, and a probe's reply counts for 4 s. Heaps of 3 GiB. Three elections. | 65.3 | 5.10 | 5,696 | 654 |

**The times of the last four rows are no comparison.** In the last three, collections of 0.6 to 1 s on the two busiest leaders caused the elections, and each successor computed its group's part again. The larger heap did not prevent them.
[The profile's JVM options caused them](bugs/code-cache-collection-causes-elections.md). With one more option, `90d7dc37` took 36.3 s, with 3.66 messages and 4,485 µs on log nodes per rerun.

**It understates the gain of batching.** The idle cluster needs 7 of the 16 cores, so the replay saturates them, and even the old engines get full batches by waiting for a core. At full size they had idle cores.
With a quarter of the attack, `76ec455c` sent 14.3 messages per rerun.

A model has what it lacks: `ReplayGroups` in simulated time, where each engine has a machine, a call takes a multiple of its CPU time, and a message 2 ms. It is not in the repository.

### Where the time goes

| | `76ec455c` | the last row |
|---|---|---|
| seconds, and their limit: the added CPU time over the cores that were idle before | 44.2; 39.7 | 65.3; 45.8 |
| marked search: half, 90% and all groups | 3.4; 4.1; 4.4 | 3.2; 3.7; 4.5 |
| round 1, which all groups end together | 40.2 | 61.1 |
| the commit, and `done` | 42.8; 44.2 | 63.4; 65.3 |
| cores in round 1: computing, kernel and sending, disk, stolen, idle | 84, 13, 0, 0, 3% | 76, 14, 0, 2, 8% |
| a leader's event loop: running, and waiting for a core | 0.10; 0.42 | 0.07; 0.24 |
| its engine | 0.11; 0.35 | 0.08; 0.21 |
| why the last were last | They had the most work, and waited for cores. | They had replaced a leader. |

## The lead collapsed

An instrumented cluster planned the same replay four times, with different intervals. The first plan took 36 s. The others had not ended after 90 s, and sent 12 to 39 messages per rerun.

The model showed a cause that fits. `TimeWindow` cut its lead to a quarter whenever half of a sample of 64 executions were repetitions. One engine had 48 of 69 in a sample, and 48 of 1,824 in all, and its lead fell from a day to 1.6 s of history.
The replay then advances by one lead per round trip, with a broadcast for each move. That fits the constant 36 s of history per second at full size, but nothing there logged the lead.

| model of the yardstick, with the intervals below | simulated seconds | batches per rerun |
|---|---|---|
| the lead as it was | 16.7 | 4.12 |
| no lead | 4.0 | 0.73 |
| the lead as it was, without the intervals | 4.9 | 1.92 |

So the intervals alone made things worse, since a short lead turns each delay into time. The lead now shrinks only once repetitions have used up a credit that first runs earn. With that, it did not shrink on this history.
A workload whose reruns mostly are repetitions still has both modes: that of `ReplayMessageCostTest` takes 3 or 13 to 28 simulated seconds, by its seed, with or without the intervals.

## What stayed

| change | gain by itself |
|---|---|
| **An engine waits 3 ms for each sender of its last input beyond two**, up to 64 ms and a 32nd of the pass so far (`ReplayIntervals`). A chain has at most two senders, and a fenced round is short. | Model with 1,000 shards: 1.51 batches and 0.63 tasks per rerun instead of 5.04 and 1.00, and 651 µs in the engines instead of 878. **It takes 10.0 s instead of 6.7**, since the end of that small replay is bound by latency. |
| Revisions wait for up to a second, unless a shard has 32 KiB or the engine is idle. | Not measured apart from the intervals. Together, 0.08 chunks per rerun instead of 0.60, in two of the collapsed plans. |
| A batch carries the acknowledgement, which otherwise waits for 150 ms instead of 20. | `ReplayMessageCostTest`: 0.1 to 0.3 acknowledgements per batch instead of 0.66. |
| **A leader probes another only while that is silent**, and in a replay at most every 5 s. It ignores the delays in the replies. Each had probed all 69 other replicas up to four times a second. | Probes and their replies were 3.2 of the 6.8 messages per rerun. The silence alone gained nothing, since most pairs have nothing to exchange. With the 5 s, the yardstick fell from 8.64 to 5.10. A replay notices a broken link between leaders up to 4 s later. |
| A run's messages move only the driver. In a round of over 1.6 s, appends, statuses and idle engines wait for the periodic reconciliation. | Not measured apart. A reconciliation took 600 µs on the yardstick. |
| The retransmission timeout follows the receiver, from 300 to 2,400 ms (`SendWindow`). | `SendWindowTest`: a receiver that takes 1 s for each of 100 items gets at most 110. A transfer resumes up to 2.4 s after a link has healed, instead of 0.3. |

Nobody had counted the probes. The review that proposed the other changes named batches, acknowledgements and revisions, and those had already become the smaller half.

## Slow leaders and shards

In the model, two leaders that are 2.5 times as slow make the replay take 13.2 s instead of 10.0. On real processes, two of six leaders shared one core each with a busy loop.
Both measured about 20%, and yielded 5.6 s after the submission.

| `repair_seconds` with half of the attack, single runs | `76ec455c` | now |
|---|---|---|
| no busy loop | 17.0 | 16.4, not verified |
| two starved leaders | 83.9, with changes of leader and a restart | 20.1 |

That compares whole versions, and not this rule alone. An earlier run with the whole attack and heaps of 1 GiB took 110 s although both had yielded: one of those groups then had three elections.
Paused shards ran only in the model.

A leader now measures its **speed**: the CPU time of its background threads, over the time for which they had work. That includes what a hypervisor steals. In the first 24 s of a replay, a busy leader below 60% asks the others
for theirs. It yields if it has less than 60% of their median, and a follower gets 80% of a core in a test (`ReplaySpeedCheck`). Its successor stays.

| option | verdict |
|---|---|
| Read the steal time before round 1. | Not built. At full size a typical leader lost 32% of the time that it asked for, an idle follower 21%, and the slow leaders about 60%. It would also miss a neighbour on the same cores. |
| A test of all replicas' CPUs before round 1 | Not built. It would delay each replay by 200 ms. |
| Compare the leader with its followers. | Not built. Its own load would move every leader once. |
| Move at any time. | Not built. The successor computes the group's part again with uncompiled code, and nothing knows how much work is left. |
| Give a slow shard's tasks to another shard of its service. | Not built. A shard's versions decide which code may run. |

## What failed

**Sending a window's limit only to engines that depend on it** (`7aad9c69`, reverted). A third to a half of the batches carry nothing else. With it, `boundsRollbacksInChainWhoseLinksSpanCalls` took 230,000 executions instead of fewer than 6,000.
The cause was not found. That test also fails without the change if an engine takes all batches in each call, with 10,228, so its bound depends on the schedule.

A first yardstick had 51 shards, growing heaps and 1.5 million commands. Collections of half a second caused an election every few seconds, and each restarted the replay.

## What stands in the way

| obstacle | measurement |
|---|---|
| The engines' own work | 2,100 of 4,600 µs per rerun on the yardstick, and the collector 500. |
| A slow shard still delays the end of a round. | The model takes 29.4 s instead of 10.0 if a twentieth of the shards need up to 2 s for each task. |
| Directives, statuses and reports have fixed rates while a repair works, for its pacing. | 1.2 to 1.9 messages per rerun on the yardstick. By arithmetic, 21,000 a second on 1,000 shards. |
| Batches with only a limit | 0.5 per rerun in the model |
| Only leaders compute. | None of this ran on more than one machine, and the rule for slow leaders has not seen a hypervisor's steal. |
