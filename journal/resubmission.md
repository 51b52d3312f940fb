# Resubmission

## Problem

Run up to 2 million undone requests again: exactly once, in order per key, without overwriting a later write or repeating an effect. A
request is not a transaction, so whatever stops one midway leaves its earlier steps behind. The rejected options below were reasoned
about, not built.

## Who drives it

A cursor on the coordinator would need a second protocol to make "started" atomic with the start. So the shard of the root key drives it,
and its cursor is in the same append as a `send` to itself. The outbox and the markers then give exactly-once delivery. Id order is not the
order on a key, because a child request gets its id when it is sent, so the order is by the position of the first step.

The `send` is a step of the original's sender. With a sender of its own, a later repair that undid the checkout would have left the
resubmitted settlement in place.

## Later writes

| option | verdict |
|---|---|
| Compare the field's version | A compensation raises it too, and a deleted field has none. |
| Store the last surviving write with each field | Costs every write, and needs tombstones. |
| Skip the request if any field that it set was written later | Each Tamberlo settlement sets its seller's `last_subject`. In the demo 2,276 of 2,380 had been superseded, so almost nothing would come back. |
| Fail the step | The same requests would stop after posting their entry, and before counting their fee. |
| Drop a blind write that a later `set` has replaced (the Thomas write rule); treat any other overwrite as a conflict | Chosen. The field ends as if the request had run at its original time. |

A conflict that the history shows keeps the request from starting. Only one that arises later, or on a field that the original did not
write, can fail a step. Order is by position on the key, since times tie within a millisecond and differ between shards. For a field that the
original did not write there is only the time, and a tie counts as later.

The guard does not track a read in one call and the write in another. Such a write counts as blind, and is listed if it is dropped.

## Effects

A changed payout may be emitted on another key, so the emitting shard cannot decide from its own history. The group collects the effects of the
whole original tree from all groups, and they travel with the request. A compensated effect is not executed again, but silence would lose a
reservation that the request needs, so it goes on the worklist.

The first version joined each `emit` with its status in one group. A shard split puts the two in different groups, which would have
turned a cancelled effect into a suppressed one. The statuses alone now supply the effects.

## Partly run requests

The first version sent calls as any request does. A callee that was down would have failed every request at the full rate, each after its
first steps. Calls now wait for a probe's answer, and at most 32 requests run per shard.

A crash still fails the multi-step requests that are in flight. Undoing them automatically was rejected: their closure may hold honest
requests that nobody has reviewed. They are listed, an ordinary repair undoes them by id, and `--retry-failed` runs them again.

## Measured

One run each, without live traffic during the resubmission, on a 32-core machine that other work kept busy. The oracle found every
settlement at the right rate. A closure of 2 million members has not been run.

| run | load average | undone | resubmitted | seconds |
|---|---|---|---|---|
| `untaint demo` on 2 cores, 75 s in all | about 45 | 4,572 | 2,380 | 19.2 |
| `medium.yaml` with `history.commands=400000`; 2 ledger shards at the default 500 requests/s each | about 110 | 90,178 | 46,083 | 74.6 |

With the guards, the saved cursor, the refusal and the holds all disabled, 140 of 400 simulator seeds failed, with overwritten fields,
repeated effects, second runs, accepted commands and an executed effect among the violations.
