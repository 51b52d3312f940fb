# A cancelled instalment was dropped after an equal forged charge

**Found by** a model-written test of the fixes. It was a regression. A forgery added an immediate charge to an order with an equal, delayed one. The resubmission emitted only the delayed one, which was neither
scheduled nor on the worklist.

**Cause.** `EffectRule` paired an emit with an attempted effect before a cancelled one, and listed only a second equal emit.

**Fix.** The first emit that equals both is listed, as in `346f68fe`, and a second one is the executed effect. Preferring the effect at the same site was also built, but sites can shift.

**Cost.** If the executed effect was the honest one, a person reviews one row needlessly.

**Tests.** `RepeatedEffectsTest.resubmissionListsACancelledInstalmentThatEqualsAForgedCharge`, `EffectRuleTest.executesNoEmitThatEqualsBothACancelledAndAnAttemptedEffect`.
