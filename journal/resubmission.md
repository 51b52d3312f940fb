# Resubmission

A replay has replaced this mechanism. [The last section](#conversion-of-the-tests) says what became of its tests.

## Problem

Run undone requests again without making a value wrong or losing a request silently. A request is not a transaction, so whatever stops one
midway leaves its earlier steps behind.

The first design let each shard run its own requests in the order of their first steps, and dropped a blind `set` that a later one had
replaced (the Thomas write rule). Black-box runs showed 124 of 200 cancelled orders ending as paid, payouts before their credits, and 83
cards charged twice by the idempotent retry of a skipped request. An `add` landed after a later `set`, and a dropped `set` stayed lost when
its successor was undone.

## Why the simulator missed it

The old invariant restated the mechanism instead of the rule.

| it checked | so it missed |
|---|---|
| the order of first steps on one root key | any order between requests with different root keys |
| a `set` against later writes of requests that were not resubmitted | two resubmitted requests overwriting each other, and every `add` |
| the ops that were recorded; the simulated service even turned a dropped `set` into a `get` | dropped writes |
| an `emit` against its own original's effects | an effect that the original never emitted |
| no reads | a request that ran without the write that it had read |
| a result for each member with a first step, and none with a short retention | expired members |
| the selector against each request's own id | a forgery under a new id |

It now compares pairs of ops on a key. Of 300 random seeds, none fails; 43 fail with the order removed, 38 without the dependency rule, and 37
when only a `set` can conflict. `RandomResubmissionTest` also compares the final values with those of the completed originals. With 800 seeds it
compared 741 runs with 28,856 completed requests, and 800 more with faults passed. Its first version failed on a program that raced with its own
child on one key, which no order of requests can repeat, so it compares no values of those.

## Order

The rejected options were reasoned about, not built.

| option | verdict |
|---|---|
| One request at a time, by id | Ids of different shards follow different clocks, and a request that started first may reach a field second. |
| Keep each shard's cursor, and wait for predecessors on other shards | The cursor's order and a field's order form cycles as soon as requests overlap. |
| Order all requests that share a key | Every Tamberlo settlement adds to one fee counter, so all would run one at a time. |
| One graph of the accesses that do not commute, on one leader | Chosen. It needs memory in proportion to the closure. |

Field edges alone are not enough: two requests that only checked a forged stock of 0 both write once it is repaired, and the first must get the
last item. So command steps on a key are ordered too. Those edges may be ignored on a cycle, since overlapping requests form many. An `at_least`
that no subset of the undone adds can change has no edges, or every settlement would depend on the skipped requests that share its quota counter.

The `send` that starts a request is a step of the original's sender. With a sender of its own, a later repair that undid the checkout would have
left the resubmitted settlement in place.

## Later writes

| option | verdict |
|---|---|
| Compare the field's version | A compensation raises it too, and a deleted field has none. |
| Drop the write, and record a read of the field, so that undoing the successor taints the request | The write is still lost if the successor stored the value from before it. |
| Let an `add` follow a later `set` that had read the field | Right for a withdrawal, wrong for a stock count that reads the old value only to return it. |
| Skip the whole request | Chosen. |

The price is high for a service with a shared "last" field. Each Tamberlo settlement used to set its seller's `last_subject`, and in one demo
1,005 of 1,121 of those writes were dropped. The settlement now adds to a counter instead, a withdrawal subtracts the balance instead of setting 0, and
`keep_maximum` is declared commutative. The number of writes per request is unchanged.

## Effects

The effects of the whole original tree travel with the request. They come from the repair's status records alone, because a shard split can put an
`emit` and its status in different groups. A compensated effect is not executed again, but silence would lose a reservation that the request
needs, so it goes on the worklist.

An `emit` also needs a counterpart at the same key, handler, call path and ordinal. So the effects of a child whose original never started are
held. At first, a rerun that sent more children to one key and handler than its original let each of them use the same cancelled effect, which the
independent check reproduced. Sends now have sites too. From a new send on, the call's children inherit no sites, so their effects are held.

## Outcomes and failures

A client's request without a recorded outcome may have been retried, so it cannot run again. The response therefore waits for the outcome
record, but only for resubmittable handlers: it costs one more commit when the last step has no op.

A crash still fails the multi-step requests that are in flight. Undoing them automatically was rejected: their closure may hold honest
requests that nobody has reviewed. They are listed, an ordinary repair undoes them by id, and `--retry-failed` runs them again.

## Measured

One run each, on a 32-core machine that other work kept busy. Larger closures have not been run with this design.

| run | resubmitted | seconds |
|---|---|---|
| `untaint demo`, first design; 24.4 s in all | 1,121 | 2.54 |
| `untaint demo` | 1,118 | 3.17 |
| `untaint demo` beside eight other clusters, load average 36; 30.6 s in all | 1,113 | 4.87 |
| Requests that all read one key through a command handler, at that load; with the repair and the command's start | 400 | 18.8 |

## Conversion of the tests

The counts are of deleted test methods. Scenarios that differ in one instruction became rows of one table. Each asserts the values of the corrected
history, or a stop or a refusal. The old faults of the scheduler, such as a delayed answer about a key's writes, have no counterpart.

| deleted from | converted | not converted | now in |
|---|---|---|---|
| `ResubmissionOrderTest` | 32 | 0 | `ResubmitOrderTest`, `ResubmitSequenceTest`, `ResubmitFaultTest` |
| `RecurringJobResubmissionTest` | 31 | 0 | `ResubmitTimerTest`, `ResubmitSequenceTest` |
| `ResubmissionTest` | 25 | 0 | `ResubmitRaceTest`, `ResubmitFaultTest` and others; the rate limit is gone |
| `ResubmissionCasesTest` | 21 | 0 | `ResubmitSequenceTest`, `ResubmitTimerTest`, `ResubmitFaultTest` |
| `RacingAccessResubmissionTest` | 13 | 0 | `ResubmitRaceTest` |
| `RestoredTimerOrderTest` | 8 | 0 | `ResubmitTimerTest` |
| `LostResubmissionTest` | 6 | 0 | `ResubmitFaultTest` |
| `MarkedChildResubmissionTest` | 5 | 0 | `ResubmitRetentionTest`, `ResubmitSequenceTest` |
| `LateRestoredChildTest` | 4 | 0 | `ResubmitRetentionTest`, `ResubmitTimerTest` |
| `UnfinishedChildResubmissionTest` | 4 | 0 | `ResubmitFaultTest`, `ResubmitSequenceTest` |
| `UpgradedNewRunResubmissionTest` | 4 | 0 | `ResubmitNewRunTest`, without the records of schema version 4 |
| `RandomResubmissionTest` | 2 | 0 | `RandomResubmitTest` |
| `ResubmissionAfterMoveTest`, `RetryPendingTest`, `StaleWorklistTest` | 3 | 0 | `ResubmitFaultTest`, `ResubmitTimerTest`; the worklist's cache is gone |
| `DelayedChildTest` | 2 | 0 | `ResubmitRetentionTest` |
| `DeferredEffectsTest` | 2 | 0 | the same class; the request is now stopped |
| `ContainedHistoryTest` | 2 | 0 | the same class, as replays |
| `AcceptLossTest` | 1 | 2 | the same class; the two others read the deleted status endpoint |
| `LargeResubmissionTest`, `OverflowedPlanTest` | 0 | 2 | the plan is gone; `ReplayCostTest` checks a replay's memory budget |
| `KeyWritesTest`, `RestoredDueTimeTest`, `TreeEffectsTest`, `MetadataStateTest`, `SettlementCheckTest` | 0 | 15 | their data structures are gone |
| `LateWithheldEffectTest` | 0 | 1 | a restored request withholds no effect after its repair |

`ContainAndResubmitTest` had 12 methods and has 9, `SignOffTest` 4 and 3, `RepeatedEffectsTest` 22 and 19, and `EffectRuleTest` 12 and 3.
`UndoneWithheldEffectTest` had 10, and is now `RestoredEffectsTest`, with 5.

Some converted scenarios have another result than their old tests expected:

- A dropped timer that is not yet due is held, so its test releases it.
- A payout that precedes its credit's corrected due time fails its balance check.
- A failed child runs again and fails again, so its earlier steps are back.
- A containment keeps no request removed.
- If a log group loses a finished resubmit, its keys lack the restored writes, and the repair's status warns. Repeating the resubmit changes
  nothing. Removing the request by its id and reverting that removal restores them once.

The conversion found one bug, which is fixed: a resubmit did not treat the child of an expired sender as marked. The oracle does not model that rule, so those
cases check only their values.
