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
That follows the definition, and the test's expectation of all values was wrong. As in the runs with all kinds of repair, outdated processes now keep the handler.
The earlier resubmission waited for the handler instead. A replay could too, since a resubmit during a deployment now needs a second one.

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
The guess, not checked, is that the other follower refuses the first pre-vote until its own timeout has passed.
