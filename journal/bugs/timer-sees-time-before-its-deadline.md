# A delayed child saw a time before its deadline

**Found by** a model-written test, on real processes.

**Symptom.** 16 to 25 of 3,600 timers saw a `now()` 1 or 2 ms before their sender's `now()` plus the delay. One that checks its deadline then does nothing, and never runs again.

**Cause.** The sender's clock decides that a child is due, and the receiver's gave the step its time.

**Fix.** The steps of a child's root call have at least its due time, up to the maximum skew of a second. This costs nothing. A callee still has its own shard's time.

**Test.** `StepTimeTest.childSeesNoTimeBeforeItIsDue`.
