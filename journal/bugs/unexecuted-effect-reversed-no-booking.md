# A sign-off reversed a booking that was never made

**Found by** a model-written test of the fix for unknown outcomes.

**Symptom.** A replay changed an effect whose outcome was unknown. A deployment then added a reconciler, and `--not-executed` ran it, so the balance was wrong by the difference.

**Cause.** The shard asked its present code whether the difference had been booked.

**Fix.** An effect's pairings carry whether any of them has had a reconciliation.

**Cost.** One component of a pairing.

**Test.** `ReconcilerTest.unexecutedEffectReversesOnlyABookingThatWasMade`.
