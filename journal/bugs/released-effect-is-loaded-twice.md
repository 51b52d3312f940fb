# A released effect was also loaded from its old spilled entry

**Found by** the simulator: `--all-repairs --causes --leader-changes`, seed 843000783, on `a363b323`.

**Symptom.** A containment's verdict threw a `NullPointerException` in `Effects.hold`, which discards the shard's state machine. Without a containment, the effect had two attempts at once, under one id.

**Cause.** A repair that removes a spilled effect leaves its entry in the spilled queue, since the store no longer has the effect when that is loaded. A release can add the same id again, and then the old entry was adopted beside the new one.

**Fix.** A loaded entry is dropped if memory already has its id. Whether the effect was attempted comes from the store, so either entry serves.

**Test.** `EffectPairingTest.effectThatIsReleasedUnderItsIdIsNotAlsoLoadedFromItsSpilledEntry`.

**A lead,** from a model tester's reading, not reproduced: two spilled entries with one queue, due time and id share a key. `spilledCount` could then stay above 0, which would block the retired queues until a restart.
