# A long timer conflicts with an earlier restored timer of a later request

**Found by** a model-written test of the fixes. `346f68fe` has it too.

**Symptom.** One request sends a long timer, and a later request a short one. A repair drops the short timer, and its resubmission restores it before the long one runs.
A second repair undoes the first request. Its resubmission skips it as `write_conflict`, although its write was the later one.

**Cause.** `FieldWrites.isAfter` compared the times of the two roots, without the delays.

**Fix.** It compares the due time with the [recorded time](dropped-timer-outranks-write-after-sleep.md) of the other write.

**Test.** `RestoredTimerOrderTest.closingTimerFollowsTheRestoredTimerOfALaterRequest`.
