# Pairing effects on top of the released worklists

This entry is model-written.

## Problem

`507e7431` paired effects without regard to their delays, and replaced the payloads of pending ones. That charged a deposit twice. Main had no pairing, and derives its
worklists from the history, with aliases, repetitions and retained copies. [worklist-versions.md](worklist-versions.md) replaces those.

## Decisions

- **The entries of [effects.md](effects.md) stay**: one for each effect, and one for each emit. One row for a pair was considered again, and fails as it did then: a crash between
  two records loses an emit that changes partners.
- **`Kind` is the type and the delay.** Stages 2 and 3 skip pending effects. So a pairing never changes the outbox, except to remove an entry, and `replaced` is gone.
  So are results and aborted children's new runs, since such a child is now a new one.
- **Every status leaves a marker in the store.** Otherwise a resubmit of an earlier release's removal would take a cancelled payout for executed, and list it as `unchanged`.
  Stores of format 3 lack the markers, so one that has activated a repair is set aside and rebuilt from its stream. Any other is kept. Receipts keep their identity, so the detection of losses survives the rebuild.
- **A new feed repeats all items of a pairing.** `Feeds` omits resolved effects after a crash. The rest of a key's pairing needs the key's items, so it ignores `EffectsPaired`.
- **`ExpiredEffects` starts after the pairing**, whose members' effects are in the outbox until then.
- **A new run never gets 503, 403 or 429 from admission.** Its aborted run counts as its own output (`Call.followsAbortedRun`).
- **The findings gate the shard's status.** The confirmation of compensations must hold at the cutover, and a pending effect can be executed between the staging and the fence.
  Counting per call, without the store, would ask for confirmations that the rules do not need. So a background task pairs each changed key, and again at the fence if one of
  its effects has become due. Only types with a compensator count, so other services pay nothing. The plan gets the same counts from its preview, and an `apply` waits 3 s for that.
- **A release with the apply is in the append of its pairing**, so no crash leaves a row held.
- **Entries expire by epoch, not by time.** `507e7431` sent the history's start. Once a repair's closure has expired, so have the emits that it paired, and every entry already has its epoch.
- **A new run's repeated emit is an op with the earlier effect's id**, and always has a pairing. The tracer and the engine needed no change. Before, a later removal of the new run skipped the reconciler.
  The simulator's oracle kept the effect under its old delay, which seed 847 of `RandomIncidentsTest` showed.
- **A new run's listed emit can be released.** The marketplace benchmark found 14 of 40 sellers booked as paid and not paid: one changed payout had put all the others on the worklist.
  Making those emits `held` pairings would have needed an op that creates no effect, and changed their status in the API. A release now appends the step that a positive decision would have.
  The release alone paid 9 sellers twice for one night, so an emit whose type has a reconciler is first paired as `changed` with the aborted run's effect on its key. That does not
  count as a repetition, so the run's further emits stay listed.
- **A released or newly paired effect joins the keyed run of its emit.** A running command's effect was cancelled, restored and released, and the command's new run then executed it again.
- **Two refusals.** A shard that an earlier release has split off has no markers, and would take a cancelled effect for executed. A pairing has up to three payloads, and an append 40 MiB.

Nothing was timed.

## What is left

- A call with a deferred or listed emit cannot be rerun, so a replay that must rerun it removes its request.
- Batches of format 1 have no keys. An emit that would match one of their effects only by payload is `held`.
- `FeedFindings` keeps about 100 bytes per key with a compensable type on the heap, and `HeldEmits` as much per held or changed emit of such a type. Neither spills.
- A listed emit that nobody releases stays in the store.
- The refusal of a split shard is tested at the planner, not on data that an earlier release has split. The plan does not show it.
