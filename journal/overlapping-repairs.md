# Expiry under overlapping repairs

## Problem

A recorded value may include writes that a later repair has undone. So a fold started before the range of every closure that contained its first
write, and before the ranges that overlapped those. With a daily repair that reaches back two days, nothing ever expired.

The dependency is real. If each forged `set` overwrites the one before it ahead of that one's repair, no compensation is ever written, and the
clean value exists only in the first forgery's record.

## Options

| option | verdict, by reasoning |
|---|---|
| Cut the chain at a fixed age, and refuse what depends on it. | It refuses repairs within the retention, and a fee counter is in every closure. |
| Derive the value from later compensation records. | It fails for the `set` above, and cannot tell 0 from absent. |
| Compute the clean values at each expiry. | A trace per expiry. |
| **Each closure saves the clean value at its own first write of a field, where that differs from the recorded one.** | Built. Only fields that overlapping repairs share have such a base. |

## A wrong guess

We took a closure to be the same in all groups, so that a moved stream would find its bases in the target. They are per group. The test with a move
restored 165 instead of 37. The handover now carries the shard's bases, and a closure lists the shards that its bases cover.

## Limit

A base that depends on a service's operations has no value that a log node could save. Such a closure, or one with too many bases, still keeps the
history of the closure before it. Any later closure with bases ends the chain.

## A write that changed nothing

A member's `add` of 0, or `set` of the clean value, does not count as skipped, so honest `add`s after it survive. A later repair did count it. An older
repair's compensation then no longer resolved a symbolic value, and those `add`s went to its base, before the pending operations: **a wrong value**, which the
simulator's serial oracle found. Both rules now apply to earlier closures too.

That alone broke another case, at seed 1,972 of a property test that runs 1,000 by default. A fold that starts from a base had relied on its first write being a
skip, or an older compensation replaced the base. A base now has the epoch up to which it omits writes. 30,000 seeds of six repairs on one key then passed, with
an assertion that no `add` reaches an untainted symbolic value.
