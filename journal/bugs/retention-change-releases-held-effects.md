# A change of the retention or of `from` released held effects

**Found by** a model-written test of the core.

**Symptom.** During a containment, tainted payouts were executed and the attack expired after the retention was lowered, or after the principal was contained again from another time.
After the retention was raised, the principal's own delayed effects and children ran if their records had expired before.

**Cause.** A run searched from the containment's creation minus the present retention, and a new `from` reset the creation time. Whether a record may have expired was inferred from the same setting.

**Fix.** A containment stores its retention, and inherits the search start of the one that it replaces. A run also gets the time up to which the groups have really expired records.
The coordinator records the present setting for a containment of an earlier release, which has none.

**Cost.** Two components in `Containment`, one in `Contain`, and the command `RecordRetention`. Earlier releases did not store the setting, so one that is lowered together with the upgrade still applies.

**Tests.** `ContainmentScopeTest`: `lowerRetention*`, `higherRetention*` and `otherStart*`.
