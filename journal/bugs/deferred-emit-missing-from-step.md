# A revert lost a deferred payment, and a replay removed its request

**Found by** a model-written test of the unchanged product.

**Symptom.** A removal cancelled the deferred transfer of a new run's child. Its revert restored the debit, and the transfer was on no list. A replay removed any new run with a deferred or listed emit, as `withheld_emit`.

**Cause.** Such an emit was no operation of its step. A separate table had it, and a later step without a handler created its effect.

**Fix.** The step has the emit, and the outbox its effect, which is not attempted before `EffectAdmitted`. `EmitHeld` turns it into a held emit with the same id. Repairs pair both like any other, so the shard's own lookup and cancellation of undone deferred emits are gone.
Rebuilding the emits while reading the history was rejected: it needs three kinds of record, and the step without a handler would count the effect twice.
The records of earlier releases keep their form. `LegacyEmits` lists what they had deferred at the upgrade, and `CancelledEmits` gives a restoration those that a repair had cancelled.
A root call that 0.2.0 has resubmitted runs again if it repeats the emits that were withheld. Any other old record without an emit still stops at a difference, as `withheld_emit`.

**Cost.** Three new records, and one table. A repair waits for a shard that is down and has a deferred effect of a member, as for any pending one. A plan reads one store entry per executed effect.

**Test.** `DeferredEffectsTest`: `repairCancelsAnEmitThatHasNoDecisionAndAResubmitHoldsIt`, `replayRerunsANewRunWithADeferredEmit`, `replayPairsTheListedEmitOfANewRunLikeAHeldOne`. The oracle no longer exempts these requests.
For old records, `ReplayEngineTest`: `revertRestoresTheEmitThatAnEarlierReleaseHasDeferredUnlessItWasListed`, `rerunsARequestWithAnOmittedRepetitionOnlyIfItRepeatsThatEmit`.
