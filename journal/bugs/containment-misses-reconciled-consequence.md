# A containment did not hold what follows from a reconciled effect

**Found by** a model-run tester, on real processes.

**Symptom.** A forged payout of 120 had a type with a reconciler. Its consumer sent the credit with the cause, during the containment, and the credit's transfer left. With a plain type it was held.

**Cause.** `Call.setCause` dropped the cause of such an effect, because no repair follows it. A containment's trace then had no edge from the emitter to the consequence.
For the same reason, a restored cluster did not know that the original may have run such a consequence.

**Fix.** The first record keeps every cause. Containments already followed each recorded one, and repairs already skipped this kind, since a reconciler's own step has it.
No repair can revoke it, so the command needs no lookup, and does not get 400 after a repair's expiry. Only a reconciler's own step is marked when its payload is corrected.

| the hold ends | result, by reading |
|---|---|
| at the lift, as for a reconciler's step | It needs a search for the consequences of all corrected emits, and one that arrives after the repair is not tainted at all. |
| **when the emitter is no longer tainted** | Chosen. The repair's reconciler then books the difference, which is right only if the consequence and its effects stay. |

**What remains.** A consequence that an earlier release has recorded has no cause.

**Cost.** About 40 bytes and two index entries per such command. Like any consequence, it waits until its shard has the effect's epoch.

**Test.** `ContainmentHoldTest.effectOfAReconciledEffectsConsequenceIsHeldUntilTheDifferenceIsBooked`. In random runs, `CauseInvariant` now requires the cause in the record, and `ContainmentInvariant` follows it.
