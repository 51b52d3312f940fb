# After an upgrade, two equal instalments were both paired with the first

Found by the model-written report `operator5`, on real processes. The fix for [a repeated payment](upgraded-new-run-pays-twice.md) had caused it.

**Symptom.** Under schema version 4, a command paid, was aborted, and ran anew. The new run's child made an equal payment. After an upgrade, a resubmission repeated the first payment twice, so the worklist said to reverse the second.
If a later step of the same call had made the second payment, it was listed as `changed_effect`. In the simulator, a child's cancelled instalment was paired with the first payment too.

**Cause.** The store has the first payment under an old digest, and each equal emit took that digest, so none matched the second. Every request of the tree could also consume that entry.

**Fix.** An emit keeps its digest while it can consume an attempted effect with that digest. The footprint gives an undescribed repetition its scope, and only that request can consume the entry.

**Cost.** An equal emit of another request of the tree is listed as `changed_effect`.

**Tests.** `UpgradedNewRunResubmissionTest.pairsEachOfTwoEqualInstalments` and `listsTheCancelledEqualInstalmentOfAChild`.
