# After an upgrade, a resubmitted new run executed or listed its payment again

Found by the model-written report `operator4`.

**Symptom.** Under schema version 4, a keyed command paid, was aborted, and ran anew without paying again. After an upgrade, a repair undid the new run. Its resubmission listed the payment as
`changed_effect`. If the command also had an equal, delayed instalment, the payment was executed a second time in that instalment's place.

**Cause.** A step of that version does not describe the effect that it has repeated, so the footprint has only an effect of `ANY_TYPE`. The store's entry was omitted as repeated, and an emit that equalled
a cancelled effect ignored `ANY_TYPE`.

**Fix.** Such a request is paired with all attempted entries of its aborted runs, also by their old digests. If no entry matches, an emit replaces an equal cancelled effect only if it is not due earlier.

**Cost.** The equal instalment goes on the worklist, as with current data.

**Tests.** `UpgradedNewRunResubmissionTest` and `EffectRuleTest.doesNotExecuteAnEmitBeforeItsEqualPartnerIsDueIfItMayRepeatAnEffectOfSchemaVersion4`. The old digests were checked only on real processes.
