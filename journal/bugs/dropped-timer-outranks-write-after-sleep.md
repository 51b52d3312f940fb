# A restored timer overwrites, or blocks, a later write that followed a sleep

**Found by** a model-written test of the fixes. It is a regression since `346f68fe`.

**Symptom.** A repair drops a timer. Another request starts before the timer's due time, sleeps past it, and writes the same field. A second repair undoes that request.
After both resubmissions, the field has the timer's value. Oldest first, the request is skipped as `write_conflict`. Newest first, nothing reports the overwrite.

**Cause** (from reading). A dropped timer counts at its due time. `KeyWrites` and `TreeFootprint` count any other write at its root's time plus the delays of sends, not at the time of its step.

**Not fixed.** No fix was attempted.

**Tests.** `RestoredTimerOrderTest.restoredTimerDoesNotBlockAWriteThatFollowedASleep` and `restoredTimerDoesNotOverwriteAWriteThatFollowedASleep` are expected failures.
