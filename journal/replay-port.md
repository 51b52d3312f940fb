# Porting replay together with four redesigns

This file is model-written. The port of `507e7431` and the redesigns of stored JSON, effects, containment and losses were written together, on one set of formats:
protocol 8, schema 9 and store format 4. Main's numbers won over those of `507e7431`.

## What failed

The parts were first written at the same time, with one writer per file. Nearly every part needs the same files: `StreamRecord`, `StoreLayout`, `FeedItem`, the messages and the
shard's wiring. One change held some of them for over an hour, while three others waited, and the result did not compile. Reserving numbers was not enough.

What worked: one person merged all parts into one compiling commit, which took 10 minutes. After it the parts ran in parallel, and a shared file was held for minutes.

## Upgrading from the old resubmission

| problem | decision | not chosen |
|---|---|---|
| An unfinished one must be refused before a file changes. | A log node reads its checkpoint and Raft log without writing, for the last policy. `abandon_old_resubmission` overrides that, and a list has the remaining inputs. | A check after the start would follow an election, whose entries the old release cannot read. |
| A finished one can leave delayed children, whose guards are gone. | A timer that can repeat nothing runs as an ordinary request. Any other is listed as interrupted, with its input. | Running all could charge twice. Stopping all would end every restored timer. |
| Restoring its originals would run them twice. | A new resubmission or revert of that repair is refused. | |

Data of `346f68fe` lacks the sites of effects, so the restored timer in its fixture is now listed, and no longer runs. That changed `StoredRequestsTest`.
Whether `cluster up` changes a shard's files before the refusal is not tested.

## The ramps of `ThroughputControllerTest`

`346f68fe` demands full speed from the first step if traffic loses nothing. `keepsMostOfTheThroughputInAShortRepair` demands a share below 0.3 in the first step if it loses everything.
Until the first measurement both have the same input, so no controller passes both. The ramp after that measurement could be shorter. That changes a repair's speed, and was not tried.

The controller now also knows which shards are short of CPU. Where none is, the test again demands full speed in every step, exactly as in `346f68fe`. Only a cluster that is short of CPU has a ramp.
