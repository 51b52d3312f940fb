# A changed, immediate charge is executed in place of a cancelled, delayed instalment

**Found by** a model-written test of the fixes. For resubmissions it was a regression since `346f68fe`; new runs had it there too.

**Symptom.** An order has two instalments of 40, one immediate and one delayed. A forgery raises the first to 88, which is executed, and the repair cancels the second.
A resubmission or a new run executes the immediate 40 at once, and lists the delayed one. So the instalment is charged early.

**Cause.** `EffectRule` paired an emit with any cancelled effect of equal payload, and listed it only if an equal payload was attempted. `PriorEffect` had no delay to compare.

**Fix.** `PriorEffect` and `KeyedEffect` have the due time. While an attempted effect of its type is unconsumed, an emit replaces only a cancelled effect that was due no later, with a tolerance of 1 s.
The cancelled effect stays available for its own emit.

**Failed attempt.** The first fix compared sites. A new run has none, and in a resubmission the changed charge usually has the site of the attempted one.

**Cost.** A person executes a cancelled effect whose emit is due earlier or, in a resubmission, has a new site, if an attempted effect of its type is unconsumed.
`PriorEffect.dueMillis` is new in schema version 6, and a `KEYED_EFFECT` value has an optional last component. Effects of older data have no due time, and are paired as before.

**Tests.** `RepeatedEffectsTest.changedChargeIsListedIfItEqualsACancelledInstalment`, `EffectRuleTest.pairsNoEmitWithACancelledEffectThatWasDueLater*`. Both effect invariants of the simulator compare due times.
