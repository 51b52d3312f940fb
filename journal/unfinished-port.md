# The unfinished port of replay, and the redesigns beside it

The port of `507e7431` and the redesigns of stored JSON, effects, containment and losses began together, on one set of formats. They are not finished: the old
resubmission is deleted there, and no replay runs yet. Releasing that would take a feature away and fix formats that are still changing. So the work is merged
without its content. **None of it has passed the whole test suite, the static checks or an independent check.**

## How to continue

`2e0c9a36` has everything that was integrated. Main contains it as an ancestor, so a merge does nothing: apply `git diff 4a12fc92 2e0c9a36` to main, with `git apply -3`.
Then cherry-pick each part below. `git log 2e0c9a36..COMMIT` lists its commits, and a part's own file in `journal/` has its decisions and next steps.
Where a part has two rows, the second is its last working tree.

| part | commit | last subject |
|---|---|---|
| engine | `4d2d82a0` | Keep uncommitted edits, which may not compile |
| protocol | `55dbfa91` | Ignore pinned writes in reports, and journal the protocol's port |
| effects | `da8c034c` | Pair effects with emits, reconcile them, and release held ones |
| json | `92210dc4` | Keep the canonical JSON's last four hunks as a patch |
| oracle | `82d11855` | Keep uncommitted edits, which may not compile |
| disks | `6702cf59` | Create a log only by an explicit command |

Take the engine, the effects and the protocol first, in that order. The engine's first commit does not compile by itself. Then regenerate `schema.txt`. The reports, the admin API, the command line and the console
follow. Selectors, faults of handlers, and versioned admin changes are not started.

## Formats

All parts share protocol 8, schema 9 and store format 4. Main's numbers win over those of `507e7431`. New stored structures are evolvable, unless they are written per step.

| part | messages | stream records | metadata commands | group commands | step flags | store tables |
|---|---|---|---|---|---|---|
| replay | 39-41, 130-149 | 70-79 | 30-34 | 40-44 | bits 14, 15 | h |
| effects | 150-169 | 60-62, 64-69 | 35-39 | 45-49 | bit 18 | P H Z B G O |
| containment | 170-179 | 85-89 | 96-99 | 80-84 | bit 19 | c |
| losses | 180-189 | 80-84 | 91-95 | 73-79 | | g |
| stored JSON | | 96-98 | | | bit 20 | s |
| selectors | 190-194 | 94, 95 | | | bit 17 | o |
| handlers | 195-199 | 90-92 | | | bit 16 | |
| admin calls | 200-209 | | 100-104 | | | |

Feed items 4-9 and report blocks 10-19 are replay's, and 10-19 and 20-29 the effects'. Ops 9 and 10 are stored JSON's. Stream record 93 is a stopped request with its input.

## Upgrading from the old resubmission

| problem | decision | not chosen |
|---|---|---|
| An unfinished one must be refused before a file changes. | A log node reads its checkpoint and Raft log without writing, for the last policy. `abandon_old_resubmission` overrides that, and a list has the remaining inputs. | A check after the start would follow an election, whose entries the old release cannot read. |
| A finished one can leave delayed children, whose guards are gone. | A timer that can repeat nothing runs as an ordinary request. Any other is listed as interrupted, with its input. | Running all could charge twice. Stopping all would end every restored timer. |
| Restoring its originals would run them twice. | A new resubmission or revert of that repair is refused. | |

Data of `346f68fe` lacks the sites of effects, so the restored timer in its fixture is now listed, and no longer runs. That changed `StoredRequestsTest`, unreviewed.
Its six cases, with new fixtures of `4a12fc92`, passed on `586b779d`. The case of the refusal, and two of `StoredDataTest`, failed there on an unregistered route,
which `5c54f759` registers. They were not run again. Whether `cluster up` changes a shard's files before the refusal is not tested.

## Tests to restore

`58a42ca1` deletes the old resubmission's tests, and none is converted to replay yet. It also deletes tests that only used it as their setup: `SignOffTest`,
`UndoneWithheldEffectTest`, `RepeatedEffectsTest`, `StaleWorklistTest`, `EffectRuleTest`, `ContainAndResubmitTest`, and single cases of others.
`RandomIncidentsTest` no longer demands a compensated or a new withheld effect.

## What failed

The parts were written at the same time, with one writer per file. Nearly every part needs the same files: `StreamRecord`, `StoreLayout`, `FeedItem`, the messages and the
shard's wiring. The containment's change held some of them for about 30 minutes and the engine's for over an hour, while the protocol, the pairing and the JSON codec waited.
Reserving numbers was not enough. The records, messages and wiring themselves should have been one first commit.
