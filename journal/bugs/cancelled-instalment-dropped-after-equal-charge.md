# A cancelled instalment is dropped if an equal forged charge was executed

**Found by** a model-written test of the fixes. It is a regression since `346f68fe`.

**Symptom.** A forgery adds an immediate charge that equals an order's delayed one. The repair cancels the delayed charge. The resubmission neither schedules it again nor puts it on the worklist.

**Cause.** `EffectRule.classifyResubmittedEmit` takes the first equal effect of the scope, and attempted effects come first, even if the cancelled one has the emit's site.

**Test.** `RepeatedEffectsTest.resubmissionListsACancelledInstalmentThatEqualsAForgedCharge`.
