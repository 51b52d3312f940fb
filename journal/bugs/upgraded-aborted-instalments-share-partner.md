# After an upgrade, two equal instalments of an aborted run are both paired with the second

Found by the model-written report `resubmit6`, on real processes. It is open: [the fix for equal instalments](upgraded-equal-instalments-share-partner.md) does not cover it.

**Symptom.** Under `346f68fe`, a command and its child made equal payments on one key. A repair aborted the command, and its new run repeated both. After an upgrade, that run was undone and resubmitted.
Both `unchanged_effect` rows had the second payment's id. The first stayed open and not `repeated`, so an operator would reverse a payment on which the restored request relies. Two children give the same result.

**Cause**, from the code. A step of schema version 4 does not describe the effects that it has repeated. `EmitPairing.listOriginalEffects` therefore gives both requests all stored entries of the key.
Each request sees only what it has consumed itself, and takes the later entry.

**Fix.** None was attempted. The requests of one tree would have to share what they have consumed.

**Test.** `UpgradedNewRunResubmissionTest.pairsEachOfTwoEqualInstalmentsOfTheAbortedRun` is expected to fail.
