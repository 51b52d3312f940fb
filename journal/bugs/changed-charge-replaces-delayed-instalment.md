# A changed, immediate charge is executed in place of a cancelled, delayed instalment

**Found by** a model-written test of the fixes. For resubmissions it was a regression since `346f68fe`; new runs had it there too.

**Symptom.** An order has two instalments of 40, one immediate and one delayed. A forgery raises the first to 88, which is executed, and the repair cancels the second.
A resubmission or a new run executes the immediate 40 at once, and lists the delayed one. So the instalment is charged early.

**Cause.** `EffectRule` pairs an emit with any cancelled effect of equal payload, and lists it only if an equal payload was attempted. `PriorEffect` has no delay to compare.

**Fix, for resubmissions.** An emit at a site without an earlier effect is listed while an attempted effect of its type is unconsumed. The cancelled effect stays available for its own emit.

**Left open.** A new run compares no sites. And at the site of the attempted effect, the emit looks like an honest effect whose site has shifted because a forged effect before it is gone, which is executed
(`EffectRuleTest.executesWhatNeverReachedTheOutsideWorld`); `346f68fe` did the same. Both need the delay, which changes a stored format. That was not attempted.

**Cost.** A person executes a cancelled effect whose emit has moved to a new site, if it precedes the repetition of an attempted effect of its type.

**Tests.** `RepeatedEffectsTest.resubmissionListsAChangedChargeThatEqualsACancelledInstalment`. `newRunListsAChangedChargeThatEqualsACancelledInstalment` is an expected failure.
