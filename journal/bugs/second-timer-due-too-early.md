# A timer that another timer sent gets too early a due time

**Found by** a model-written test of the fixes.

**How it showed.** A timer of 4 s sent another of 4 s, which a repair dropped. Its resubmitted write conflicted with a write at 4.6 s, or was overwritten by it.

**Cause.** A sender that had started passed on no due time, so the second delay counted from the root's first step.

**Fix.** `Rerun.dueMillis` sums the delays of all ancestors, whether they started or not.

**Rejected.** The time in the dropped child's id would also cover a sleep or a slow call before the send. But concurrent requests send in another order than that of their
resubmission, so their timers would conflict. [A later fix](dropped-timer-outranks-write-after-sleep.md) uses both times.

**Cost.** None.

**Test.** `ResubmissionCasesTest.addsTheDelayOfAStartedSenderToTheDueTimeOfItsChild`.
