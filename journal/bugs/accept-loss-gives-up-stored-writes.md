# `accept-loss` gives up acknowledged writes that a store still has (open)

**Found by** a model, from reading. It takes the loss of two of a group's three disks.

**Symptom.** The log resumes from an older state. A shard's store is ahead of it, and is set aside with the only copy of the later writes.

**Cause.** A store has values, but not the operations, reads and principals behind them. A shard serves only what its log has.

## The attempt

Commit `9ed5ab9a` adopts such a store, and `0d7c2894` reverts it. The shard rebuilds its store from the log, compares it with the earlier one, and appends the difference before it serves.
Each key's fields become one step of a reserved principal. The outboxes, markers and journals become base entries, so that no child or effect runs again on top of its adopted writes.
It ran only in the simulator: it keeps the earlier store on the heap, and does not survive a crash.

The expected failure passed at once, and so did a child and an effect whose completions were lost. The repairs across the gap did not.
A step can record a field's change in three ways, and `StoreAdoptionTest` ran each. In the first four rows the log has `set 100` and a forged `add 1000`, and the store has 1150.

| lost work, and then a repair of the forger | right | today | as `set` | as `add` | as `get` and `set` |
|---|---|---|---|---|---|
| honest `add 50`, removal | 150 | 100 | 1150 | 150 | 100 |
| honest `add 50`, replay | 150 | 100 | 1150 | 150 | 100 |
| honest `set 1150`, removal | 1150 | 100 | 1150 | 150 | 100 |
| forged `add 50`, removal | 100 | 100 | 1150 | 150 | 100 |
| forged `set 999` of a clean 100 | 100 | 100 | **999** | **999** | **999** |
| a credit of 500 that followed from a forged read | none | none | **500** | **500** | **500** |
| a forged payout with a delay | not paid | not paid | **paid** | **paid** | **paid** |
| a repair, and then an honest `add 50` | 50 | none | none | none | none |

The last row is a store that is ahead by a repair. The prototype leaves it alone, since the resumed group applies that repair again to a history without the adopted steps.
Five existing tests failed too. They expect the store to be set aside, or the child to run again.

## Why no adoption is right

The first, third and fourth rows have the same log and the same fields in the store, and three different right answers. So no function of the two can keep both promises: that acknowledged writes last, and that a repair removes what is tainted.
`get` and `set` is the cautious form, since it loses no more than today where the log shows a taint. But it also keeps every forgery in the gap, as clean data that no selector finds, and the repair is `done`.
The payout could be cancelled by its stored principal. A field has none.

| option | verdict |
|---|---|
| Adopt, and treat everything before the acceptance as expired | No answer is wrong, since those repairs are refused. But an attack in the gap or before it becomes permanent, and a lost repair cannot be applied again. |
| Adopt, and remove the adopted steps in each repair whose range overlaps the gap | It only postpones the loss, and adds every request that has read those values since. |
| Let the operator choose | Right only for one who knows that no attack has touched the gap. It is a new feature, and needs a second store, a resumable comparison, and a choice among the standbys. |
| Keep each shard's recent records beside its store | The only one with exact answers, since it restores the history itself. It is a fourth replica, with its writes and its disk, and covers only its own window. Not tried. |

So the loss stays explicit: the group stops until a person accepts it, and the store is kept.

**Test.** `LossWitnessTest.acceptanceAdoptsAStoreThatIsAheadOfTheLog` is expected to fail.
