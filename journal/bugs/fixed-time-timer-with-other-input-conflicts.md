# A restored timer for a fixed time lost its due time if its input differed

Found by a model-written test of [the fix for such timers](restored-timer-for-fixed-time-conflicts.md).

**Symptom.** A restored timer whose input held a new value, such as the time, counted from too early a time. A write before its due time failed it with a write conflict.

**Cause.** Only a timer with its counterpart's input was recognized as one for a fixed time.

**Fix.** The site and the due time decide, whatever the input.

**Cost.** None.

**Test.** The row "a fixed time with another input" of `RestoredDueTimeTest.computesTheDueTimeInTheFirstRun`.
