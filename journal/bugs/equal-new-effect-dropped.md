# A resubmission dropped a new effect with the payload of an executed one

**Found by** the model-written report `incident`.

**Symptom.** A second voucher or instalment was `unchanged_effect`: never executed, and on no worklist.

**Cause.** The earlier effects were a set without identity, so one executed effect matched any number of emits.

**Fix.** Each earlier effect has its id, and belongs to one request of the tree and one key. At most one emit consumes it. The store keeps
these pairings, as it does for a new run. They expire, so 24 hours after a request was sent only an emit with the same site is paired.

**Cost.** `Rerun` has new components (schema version 5), and each pairing has a store entry for 48 hours. After a step with a paired emit, the request's next step
on that shard waits for the store. A resubmitted request that was started before the upgrade puts all its later emits on the worklist.

**Tests.** `RepeatedEffectsTest.resubmissionCountsTheEqualEffectsOfAKey` and `resubmissionListsAnEqualEffectOfADroppedChildOnlyOnce`, `EffectRuleTest`,
`SurvivingEmitInvariant` in all simulator runs.
