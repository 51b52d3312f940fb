# A resubmission that an earlier release had started listed effects that were already executed

**Found by** the model that changed the pairing of effects, by reading.

**Symptom.** After an upgrade, a descendant of a resubmitted request put an effect on the worklist that its original had executed, so a person could pay twice.

**Cause.** The stored earlier effects have digests and statuses, but no ids or sites, so no emit was paired with them.

**Fix.** An emit whose digests equal only attempted effects without ids is an `unchanged_effect` or a `compensated_effect`.

**Cost.** As in the earlier release, such an effect matches an equal emit in each step. A cancelled one is listed instead of executed.

**Test.** `EffectRuleTest.recognizesAnExecutedEffectOfSchemaVersion4ByItsDigest`.
