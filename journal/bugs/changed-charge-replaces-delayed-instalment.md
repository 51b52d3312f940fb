# A changed, immediate charge is executed in place of a cancelled, delayed instalment

**Found by** a model-written test of the fixes. For resubmissions it is a regression since `346f68fe`; new runs had it there too.

**Symptom.** An order has two instalments of 40, one immediate and one delayed. A forgery raises the first to 88, which is executed, and the repair cancels the second.
A resubmission or a new run executes the immediate 40 at once, and lists the delayed one. So the instalment is charged early.

**Cause.** `EffectRule` pairs an emit with any cancelled effect of equal payload, and lists it only if an equal payload was attempted. `PriorEffect` has no delay to compare.

**Not fixed.** Without the delay, this emit looks like an honest effect whose site has shifted because a forged effect before it is gone, which must be executed
(`EffectRuleTest.executesWhatNeverReachedTheOutsideWorld`). Recording the delay changes a stored format. No fix was attempted.

**Tests.** `RepeatedEffectsTest.resubmissionListsAChangedChargeThatEqualsACancelledInstalment` and `newRunListsAChangedChargeThatEqualsACancelledInstalment` are expected failures.
