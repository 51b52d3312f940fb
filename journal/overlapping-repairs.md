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
