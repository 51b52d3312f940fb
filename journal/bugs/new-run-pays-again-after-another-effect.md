# A new run executed a second payout if another effect of the type was involved

**Found by** a model-written test of the fixes.

**Symptom.** The aborted run had paid 88. The new run emitted a voucher and then a payout of 80. The voucher was listed, and the payout was executed.

**Cause.** An attempted effect stopped counting once any emit was paired with it by order, and a cancelled partner allowed the execution without a further check.

**Fix.** An emit without an equal partner is executed only after equal emits have repeated all attempted effects of its type, on all keys.

**Cost.** After one changed payload, the run's further effects of the type are listed. So is an additional effect that precedes the repeated ones. Holding
it until those are repeated would execute it, and was not built.

**Tests.** `RepeatedEffectsTest.newRunListsAChangedPayoutThatFollowsAnAdditionalEffect`, `EffectRuleTest.newRun*`, `IdempotencyKeyTest`, `IdempotencyInvariant`.
