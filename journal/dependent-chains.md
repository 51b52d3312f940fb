# Replaying dependent chains

This entry is model-written. It fixes [the quadratic replay of chains](bugs/replay-of-chain-through-callee-is-quadratic.md).

## Problem

If n links each change for a reason of their own, each change invalidates all later links in turn: n²/2 reruns. Serial order is linear, but takes at least three tasks per link, which is about 7 ms on real processes.
So there are two problems: to bound the wasted work in any chain, and to take many links per round trip where that is possible.

## Bounding the waste

| option | verdict |
|---|---|
| Count evaluations in the window's lead | The lead stops folds. A loaded call folds for itself when it is evaluated. Not built. |
| Let a reader wait for an unsettled writer of its field, like Block-STM | A chain through children or over many keys has no such field, and a callee cannot tell whether its put will change. Not built. |
| Hold back all reruns beyond the lead | A caller that waits for a later callee is the oldest work, so it would deadlock. Not built. |
| **A backlog of the reruns that another request has invalidated** | Chosen (`RerunBacklog`). It waits only for older tasks, which always end. |

First reruns never wait, and four of them pay for a repetition. So wide work beside a chain stays parallel. The rows are from `ChainCostTest` with 256 links that multiply their value, so that no guess is right.

| for each link | executions | tasks |
|---|---|---|
| through a callee, without the backlog | 382 | |
| through a callee | 7.3 | 3.0 |
| the callee in another group | 20; 22.5 with 2,048 links | 9.8 |
| 16 such chains at once | 7.5 | 0.73 |
| get and set in separate calls | 21 | 5.0 |
| through children | 7.5 | 3.0 |
| amid 4 independent requests for each link, which need 12 executions | 20 | 3.0 |
| one request with sequential calls: 400 without `RebindWindow`, 256 with it | 201; 7.4 | 2.0 |
| a tree of calls | 16 | 4.0 |

An engine does not know what its messages cause elsewhere. So with two groups it releases reruns while the oldest link is in the other group. They are wasted, but do not delay that link.

**`LinkChain` had the same defect.** If a slower chain gave the links their inputs, each input sent growing batches through all later links. Only the lead had hidden that, and wide work keeps the lead wide.
Followers now need credit, or a streak of batches without a rollback. With 1,024 links that took 212 executions for each, and then 23, of which 8 are the wide work's.

## Many links per round trip

A link that adds to its value has a constant difference between its get and its put. One parallel run measures all differences, the fold sums them, and a second run checks every link.
`ShiftedPuts` had assumed the recorded difference, and now takes the last measured one. `ReplyShift` does the same for an integer in a callee's input and reply.

| tasks for each link of an additive chain | without | with |
|---|---|---|
| through a callee, by `ShiftedPuts` | 3.0 | 0.10; 0.02 with 2,048 links |
| 400 sequential calls, by `ReplyShift` | 2.0 | 0.02 |
| 400 new calls | 3.0 | 0.09 |
| a tree of 256 leaves | 4.0 | 0.67 |

Both need to know which input a reply answers, so a report has its digest. That costs a report and an evaluation when a new input leaves the reply the same.
A predicted reply, like a guessed put, can give a handler a number that no history has. Its result counts only once it is validated. Without a bound, that [crashed a service](bugs/rerun-on-extrapolated-number.md).

## On real processes

The nodes were compiled by C1, on a machine with a load average of 60 to 170, with one log group. Each figure is one verified run. They had 16 shared cores, or 4 where marked with *. The runs were not alternated.

| seconds | `f9106a07` | after |
|---|---|---|
| through a callee | 400 links: 61* | 1,000: 1.5 and 1.1. 10,000: 11.8, 13.5 and 14.1; with two groups 9.7* |
| the same with the total in a text, which is not guessed | | 1,000: 6.8 |
| a counter in separate calls, 10,000 links | 11.9* | 4.7, 5.7 and 3.3; with the fix below 3.4*, and 7.3 at twice the load |
| sequential calls that pass a total on | 300: 26* | 1,000: 0.7, 1.2 and 1.6*. 3,000: 2.4 and 2.7* |
| as many new calls | | 1,000: 0.7. 3,000: 1.7* |
| a tree of depth 10 | | 3.9 |

**The counter misses its goal of 3 s.** Its engine is busy for 95% of the time.

The counter had a quadratic part too. The memtable lists a key's postings from the newest, so each lookup of an old value walked all later records of the field: 17% of the samples, on the hot key's thread.
The value now comes from the previous link's node. The noise hid the gain of that.

## What failed

| attempt | result |
|---|---|
| Removing the lead | `boundsRollbacksInChainWhoseLinksSpanCalls` took 148,469 executions, through `LinkChain`. The lead stays, but counts only repetitions, and has a credit. That test now has 5,916 of its 6,000. |
| Measuring a difference only from a valid rerun | Most first reruns are invalid when they return, since the previous link has changed meanwhile. Batches stayed at 2 to 8 links. |
| Taking an unchanged difference after an outdated reply for a hit | A link's own change equalled its shift, so the guesses started on wrong differences. |
| Letting batches grow while half of them is wasted | 16 chains took 0.44 tasks for each link instead of 0.55. But a chain across two groups took 53 executions for each of 2,048 links, and 24 for each of 256. |
| Forgiving all waste when the batch size collapses | That chain took 33 executions for each link instead of 18. Now only the last 64 batches count. |
| A short penalty for a put that ignores its get | A counter that is reset every 100 links took 7,319 to 7,975 executions instead of 2,396. |
| Shifting digits in any reply | In the simulator's seed 230001213, bytes of a binary handle were digits, and the shifted handle did not exist. Only text is shifted now. |

## What stands in the way

- A handler is not kept between tasks. So n replies that cannot be predicted cost n runs of up to n steps, and as many evaluations of that length. Executors would have to keep suspended handlers, and evaluations resume at a step.
- A chain whose values are not integers in one field, or that passes through several keys or children, takes three or more tasks for each link. Its callee runs in another service's process, so only a prediction can avoid that.
- Beyond the memtable's lookups the profile of the counter is flat, and two of a link's three calls run on the hot key's thread.
- Other lookups of old records of a hot key still walk the memtable's list.
