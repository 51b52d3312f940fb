# Keeping the facts of the outside world

## Problem

A removal erased the ledger entries of payouts that had been sent, so the next batch paid them again. A replay adds the opposite cases: emits that differ from an executed
effect, or have none. Each repair must pair emits with *all* attempted effects of their key, also those that an earlier repair orphaned, and a reconciler needs the payload
of the previous pairing. So pairings are state that outlives a repair, a crash and a split. The sweep of 2 million irreversible effects had to stay a copy of compressed batches.

## Where the pairings live

The first two options were designed, and not built.

| option | for | against |
|---|---|---|
| The group reads earlier pairings from its history, and puts them in the feed. | They expire with the history. | The tracer, the engine and the rebuilding of feeds each need state, and must notice releases between rounds. A split leaves the reports' records with the source. |
| The shard fetches them from its group in the sweep. | No change to the tracer or the engine. | A paged protocol. Finding an orphan by payload needs an index term per effect on every log replica, or a scan after the commit. |
| **The shard's store has them** (chosen). | Feed items are stateless. One function of the store serves the sweep, its restart and the plan's preview. Moves and splits need nothing new. A new run and a release read the same entries. | The shard must expire them, so its directive carries the history's start. |

One store entry per irreversible effect would add 2 million writes to a removal. Instead the store keeps each compressed batch as one entry, and a replay that needs them
builds an index in memory. A batch now has each effect's key. A Bloom filter of the keys with pairings decides whether a removal can still take this path.

`SweepBenchmark notification 2000000`, three alternating runs of each, median and range, at a load average of about 8 on 32 cores:

| | before | after |
|---|---|---|
| staging, ms | 1,393 (1,227-1,496) | 1,579 (1,457-1,586) |
| staging, CPU ms | 1,690 (1,640-1,950) | 1,920 (1,760-1,970) |
| sweep, ms | 336 (335-342) | 359 (357-364) |
| sweep, CPU ms, with the store's writer | 180 (180-210) | 370 (370-370) |
| appended, MB | 31.1 | 37.6 |

## Decisions

- **A key's pairing need not be atomic.** A hot key's pairings exceed an append. Leaving a matched pair out of the three stages changes no other pair, so a restart pairs
  what the store does not show for this epoch. The first design had one entry per pair, and a crash between two records could then lose an emit whose effect had changed
  partners. Effects and emits have separate entries.
- **A reconciler is an ordinary call.** Running it inside the sweep would have repeated the limits, timeouts, id floor and split drain of calls. A store entry lasts from
  the pairing's record to a record that is atomic with the step. A failed reconciler records no step, because a failed step's observations could taint it.
- **A withheld emit is an op.** The new run of an aborted request used to record only that it had withheld one. Neither the tracer nor the engine could then see that a
  later repair removes it, and the reconciler's booking would have stayed. The op has the earlier effect's id. `GET /v1/history` leaves it out, so ids stay unique there.
- **A result is a late step of its emitter**, with one send. Reserving the send at the emit would have given the engine a send whose input is not the child's, and
  would hold back the receiver's watermark. A request of its own would not be undone with its emitter. The step must not pass a fence, so an attempt with a result lasts
  until the repair has decided about it.
- **A pin is checked against the history when it is first used.** Saving the names of each repair's changed fields has no bound, since names can be computed, and
  earlier releases' closures lack them. A service's refused pin only warns: cancelling every repair until the next deployment would block the response to an incident.
- **Retention.** Pairings expire with the history. An emit that would have matched an older effect is `held`, which a person decides.
- **The repair that redelivers a child registers its effects.** The planner used to record only changed statuses. So after a removal and a resubmission, the new run
  found nothing and executed the effects again, which an independent check saw on real machines. It now records an unlisted pairing for each effect of the aborted calls
  and descendants, also a reversed one. Registering each child's effects at its steps would have cost two store writes per emit. These entries expire from the time of
  the repair, and a delivery that replaces a pending one keeps its `abortedRunId`.
- **An aborted run includes superseded reruns.** The engine followed only one execution of each call, so the new run repeated a released effect, or a descendant's effect,
  that only another execution had (`AbortedEffectsTest`). A call with an `abortedRunId` now follows the sends, calls and emits of its original and all its reruns.
  The engine already read those revisions and counted their bytes. Copying their outputs into each later revision would have changed the format.
- **A redelivered child shares its digests with its surviving sender**, if that has an idempotency key, and could withhold an emit against the sender's effect, unlisted.
  Separate digests would lose the effects of the command's earlier runs. `KeyedRun.rootRunId` tells the removed runs from the surviving ones.
- **A new run takes its effect back** from another request's emit, which becomes `held`. Executing the new emit would repeat an attempted effect without a release.
