# A new run dropped an additional or changed effect

**Found by** the model-written reports `record` and `incident`.

**Symptom.** The handler got the id of an earlier effect with another payload. The new effect was never executed, and only a metric showed it.

**Cause.** A new run wrote no record of what it withheld.

**Fix.** Such an emit keeps its own id, and goes on the worklist of the newest repair as `changed_effect`. A later run treats it as attempted.

**An additional effect.** The aborted run has executed `receipt`, and the new run emits `voucher`, of the same type. Until the run emits `receipt` too, that is the same as a run that emits `pay 80`
in place of the executed `pay 88`. The first fix therefore listed it. Now it is deferred (`new-run-needs-all-shards.md`), and is executed once the run has repeated all attempted effects of its type.
It is listed if its request and the command end without that, or after 60 s.

**Tests.** `RepeatedEffectsTest.newRunsExecuteAnAdditionalEffectOnlyOnce` and `thirdRunListsAnEffectThatReplacesThatOfTheSecond`; `DeferredEffectsTest.additionalEffectWaits*`.
