# A resubmission repeated an executed charge, and dropped its equal, delayed instalment

**Found by** a model-written test of the fixes. It was a regression of `equal-new-effect-dropped.md`; new runs always had it.

**Symptom.** Of two equal charges, the repair cancelled the delayed one. The resubmission took the delayed emit for the executed charge, and executed the immediate one.

**Cause.** Equal effects were counted as interchangeable, although their delays differ.

**Fix.** No emit is executed in place of a cancelled effect if an equal one was attempted: it is listed. Pairing by site was rejected, since a forged branch shifts the sites.

**Cost.** A person executes the cancelled one of two equal effects.

**Tests.** `RepeatedEffectsTest.equalEffectsThatWerePartlyCancelledAreNotExecutedAgain`, `EffectRuleTest`, `ResubmissionInvariant`.
