# Exact checks in place of three allowances

This entry is model-written.

**Problem.** Runs with replays had three checks that were looser than those of removal runs. To see what each hid, it was made to fail always, and 2,500 seeds ran on `e4a7d123`.

| allowance | used by | now |
|---|---|---|
| A needless `allow_compensations` whenever a group reported an offline shard | 7 seeds | `ConfirmationCheck` demands that the shard's stream was durably closed, that it has work, and that the repair is a replay or something is held or changed. Without an offline shard, the compensated types must be the oracle's. |
| A retention refusal without a request id, whenever any step had expired | 7 seeds, all resubmits and reverts | It needs an expired restorable member or selector start, as a named refusal does, or a new child with steps on both sides of the covered time. |
| A removal after a tracer's removal was only checked for being closed | none | Deleted. Its reason, that the tracer cannot evaluate an earlier repair's operations, was no longer true. |

The first check found that a removal on the replay engine asked for the confirmation although nothing was held.
It cannot be exact in the other direction: the product does not know the effects of a shard that is down.

## Two tests that looked weaker

- `HeldWorkTest` no longer requires that an effect is released during an endless chain of requests that read their successors. That requirement was wrong:
  its replacement taints the whole chain through the last request. Nothing was restored.
- `StalledOwnerTest` took its limit from a constant that rose from 10 s to 60 s. It now has both as literals: a failover within 2 s after 10 s of reports, which is
  what `StallClassifier` gives a blocked or spinning loop, and after 60 s whatever is reported.

## The random resubmit test

It has 150 runs again. One failed on `2d33fb13`: a fault restarted a shard without the command handler during the resubmit, so the requests that it had to rerun stopped, and were listed.
The test was then changed to keep the handler on outdated processes. That was wrong: the fault was the product's, which [now waits](replay-during-deployments.md).

## Pins and sweeps

Two more checks were too loose. The oracle allowed a pin once the changed writes were older than the cutover minus the retention, although a repair needs the history from its creation minus the retention.
And no check covered `blocked_on` during a sweep after `done`. Both are strict now.

## A full heap

A fifth of the runs inject up to three `OutOfMemoryError`s (`HeapShortage`). Live steps passed at once. Repairs had three bugs:

| symptom | frequency |
|---|---|
| One error in a rerun removed the honest request as `limit_exceeded`. | 2 in 4,000 seeds, with errors only in operations |
| One error in an operation refused the whole replay. | 7 in 4,000 |
| One error in an operation blocked a removal until the shard restarted. | 2 in 6,000 |

## Pins and the retention

The product accepts a pin once the writes that an earlier repair changed have expired. The definition leaves the retention open, and the oracle pinned the expired steps too, so it
expected the originals' values back (seeds 5000819 on `6912d077` and 6003346 on `09ae1fde`). The product is right, since no later repair can reach those steps.
The oracle now starts a pin after the last changed write, and reports a pin that is accepted while that write is retained.

## The failover tests of `RaftReplicaTest`

In 40 instrumented failovers on five shared cores, a follower was a candidate after 410-830 ms. In 10 of them the term rose only 160-430 ms later, and in 2 the new leader came after more than
1,200 ms, which is the test's limit for the median of three. No test failed. The limits measure the product, so they stay; a busy machine uses up their margin.
The first guess was that the other follower refuses the first pre-vote until its own timeout has passed. Ratis's log of 44 failovers showed another cause, in 20 of them:

1. The follower with the shorter log times out first. Its peer refuses the pre-vote, and it keeps waiting for the failed leader's reply.
2. The peer times out, and gets its vote. But Ratis sends that reply only once the voter's own election has ended, which took up to 451 ms more.

`VoteRequests` now aborts a replica's open requests when it is asked to vote in a later term.

| 44 failovers of those two tests, in ms | that wait, at most | median | maximum | above 1,200 |
|---|---|---|---|---|
| before | 451 | 877 | 1,304 | 8 |
| after | 9 | 833 | 962 | 0 |

Each row is one run on four cores of a busy machine. A third run, after the fix and at a load average near 400, was cut off after 22 failovers, with a median of 1,306 ms.

Detection still takes up to two timeouts, since Ratis checks only after each sleep, so starved cores can still exceed the tests' limits.

## Long runs

Each range of new seeds ran on the newest commit of its time. `mixed` is `--all-repairs`, and `causes` adds `--causes`.

| commit | kind | scale | first seed | seeds | failed |
|---|---|---|---|---|---|
| `6912d077` | mixed | small | 5000000 | 1000 | 3 |
| `6912d077` | mixed | growing | 5001000 | 1000 | 3 |
| `6912d077` | mixed | membership | 5002000 | 1000 | 4 |
| `6912d077` | mixed | small | 5003000 | 1000 | 0 |
| `09ae1fde` | mixed | small | 6000000 | 1000 | 0 |
| `09ae1fde` | mixed | growing | 6001000 | 1000 | 0 |
| `09ae1fde` | mixed | membership | 6002000 | 1000 | 0 |
| `09ae1fde` | mixed | small | 6003000 | 1000 | 2 |
| `09ae1fde` | mixed | growing | 6004000 | 1000 | 1 |
| `09ae1fde` | mixed | membership | 6005000 | 1000 | 0 |
| `09ae1fde` | mixed | small | 6006000 | 1000 | 0 |
| `09ae1fde` | mixed | growing | 6007000 | 1000 | 0 |
| `09ae1fde` | mixed | membership | 6008000 | 1000 | 0 |
| `09ae1fde` | mixed | small | 6009000 | 1000 | 1 |
| `3488a716` | mixed | small | 7000000 | 600 | 0 |
| `a9854a63` | removal | small | 7001000 | 600 | 0 |
| `fd8d33db` | causes | growing | 7002000 | 600 | 2 |
| `2d33fb13` | mixed | membership | 7003000 | 600 | 0 |
| `2d33fb13` | removal | growing | 7004000 | 600 | 0 |
| `ebd650d5` | causes | small | 7005000 | 600 | 0 |
| `7a52042e` | mixed | growing | 7006000 | 600 | 0 |
| `39165fc6` | removal | zones | 7007000 | 120 | 0 |
| `39165fc6` | causes | membership | 7008000 | 600 | 1 |
| `bff95809` | mixed | small | 7009000 | 600 | 0 |
| `dcf0f78a` | removal | small | 7010000 | 600 | 0 |
| `18a49c90` | causes | growing | 7011000 | 600 | 1 |
| `18a49c90` | mixed | membership | 7012000 | 600 | 0 |
| `ad2021e1` | removal | growing | 7013000 | 600 | 0 |
| `2df85c80` | causes | small | 7014000 | 600 | 0 |
| `55ee1928` | mixed | growing | 7015000 | 600 | 0 |
| `b260f3c4` | removal | zones | 7016000 | 120 | 0 |
| `b260f3c4` | causes | membership | 7017000 | 600 | 1 |
| `3e0f86a7` | mixed | small | 7018000 | 600 | 0 |
| `5ad91e5e` | removal | small | 7019000 | 600 | 0 |
| `c6fe5dff` | causes | growing | 7020000 | 600 | 1 |
| `13e4a0b7` | mixed | small | 7100000 | 400 | 0 |
| `352423ea` | causes | growing | 7101000 | 400 | 0 |
| `89ed5d9a` | removal | small | 7102000 | 400 | 0 |
| `89ed5d9a` | mixed | membership | 7103000 | 400 | 0 |
| `a998ca37` | causes | small | 7104000 | 400 | 0 |
| `a998ca37` | removal | growing | 7105000 | 400 | 0 |
| `a998ca37` | causes | membership | 7200000 | 250 | 0 |
| `a998ca37` | mixed | growing | 7106000 | 400 | 0 |
| `a998ca37` | removal | small | 7201000 | 200 | 0 |

| seeds | cause | state |
|---|---|---|
| 9 of those on `6912d077`; 6003931, 6004321, 6009705 | The three bugs with a full heap. | fixed; `HeapShortageTest` |
| 5000819, 6003346 | The oracle's pins. | fixed |
| 7002089, 7002340, 7008305 | The oracle stopped a consequence in an earlier pass than the engine. | fixed |
| 7011159, 7020441 | The engine revoked a cause whose emit had moved to another call, although its effect was `unchanged`. | fixed |
| 7017162 | A removal on the engine demanded a needless `allow_compensations`. | fixed |
| 7021546, `mixed` and `membership` on `5b37c935` | The engine deferred one call for ever, and filled the heap. That ended its range, which the table omits. | `e3fc4897` is reverted |

No single commit has passed 20,000 seeds.

### With all kinds of repair, causes and zones

Each range has 1,000 seeds: 40% `small`, 25% each `growing` and `membership`, and 10% `zones`, half of each with causes. From `71ffab43` on, outdated processes lack the handler, and the checks of pins and sweeps are strict.

| commit | first seed | failed |
|---|---|---|
| `b885a990` | 31000000 | 2 |
| `79784896` | 31001000 | 0 |
| `f11e654a` | 31002000 | 2 |
| `71ffab43` | 31003000 | 0 |
| `d8c8a0d9` | 31004000 | 0 |
| `38fe5106` | 31005000 | 1 |
| `156ee775` | 33000000 | 0 |
| `3f1463dc` | 31006000 | 0 |

All five were [gaps of the checks](bugs/replay-seed-failures.md#the-oracle-was-wrong), and pass on their commits with the corrected checks. The stricter checks found nothing.

## A release taken for a repair's report

Seed 91004250 (`--all-repairs --causes`) failed the pairing check. A replay changed two payouts of one request, and an operator released the first correction. A second repair touched neither.
After it, the operator released the other correction. That record has the second repair's epoch, so the oracle took the key as reported, and expected new pairs. The product had rightly kept them.
The oracle now counts only the pairings that the repair itself has made.
