# A new run dropped an additional or changed effect

**Found by** the model-written reports `record` and `incident`.

**Symptom.** The handler got the id of an earlier effect with another payload. The new effect was never executed, and only a metric showed it.

**Cause.** A new run wrote no record of what it withheld.

**Fix.** Such an emit keeps its own id, and goes on the worklist of the newest repair as `changed_effect`. A later run treats it as attempted.

**Why an additional effect is not executed.** The aborted run has executed `receipt`, and the new run emits `voucher`, of the same type, in another
call. Until the run emits `receipt` too, that is the same as a run that emits `pay 80` in place of the executed `pay 88`.

**Tests.** `RepeatedEffectsTest.newRunListsAnAdditionalEffectOnlyOnce` and `thirdRunListsAnEffectThatReplacesThatOfTheSecond`.
