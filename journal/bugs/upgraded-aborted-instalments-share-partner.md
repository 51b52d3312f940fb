# After an upgrade, two equal instalments of an aborted run are both paired with the second

Found by the model-written report `resubmit6`, on real processes. [The fix for equal instalments](upgraded-equal-instalments-share-partner.md) did not cover it.

**Symptom.** Under `346f68fe`, a command and its child made equal payments on one key. A repair aborted the command, and its new run repeated both. After an upgrade, that run was undone and resubmitted.
Both `unchanged_effect` rows had the second payment's id. The first stayed open and not `repeated`, so an operator would reverse a payment on which the restored request relies. Two children give the same result.

**Cause**, from the code. A step of schema version 4 does not describe the effects that it has repeated. `EmitPairing.listOriginalEffects` therefore gives both requests all stored entries of the key.
Each request sees only what it has consumed itself, and takes the later entry.

**Fix.** Among equal stored entries, an emit prefers one that no other resubmitted request of the run has consumed. Requests that the resubmission replaces do not count. The set of candidates is unchanged.

**Cost.** The old data does not say which request made which payment, so the two requests can get each other's effect ids.

**Test.** `UpgradedNewRunResubmissionTest.pairsEachOfTwoEqualInstalmentsOfTheAbortedRun`.
