# A sign-off reversed a booking that was never made

**Found by** a model-written test of the fix for unknown outcomes.

**Symptom.** A replay changed an effect whose outcome was unknown. A deployment then added a reconciler, and `--not-executed` ran it, so the balance was wrong by the difference.

**Cause.** The shard asked its present code whether the difference had been booked.

**Fix.** An effect's pairings carry whether it was paired without a reconciler.
The first fix stored the opposite, and a tester showed that it missed the bookings of `76ec455c`, whose pairings have no flag. For those, the present code still decides.

**Cost.** One component of a pairing.

**Test.** `ReconcilerTest.unexecutedEffectReversesOnlyABookingThatWasMade`.
