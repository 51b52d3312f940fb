# An overdue second timer of a resubmitted request overwrote a later write

Found by the model-written report `resubmit2`. The first fix for [recurring jobs](resubmitted-recurring-job-stops.md) had caused it.

**Symptom.** A deadline in two stages replaced `shipped` by `expired`, which had been due before it. No list showed that.

**Cause.** A timer with its dropped sender's key and handler ran as an ordinary request, however long it was overdue. So did any second timer that was due after the resubmission.

**Fix.** A timer is ordinary only if it has the key and handler of a dropped request, and would have been due after the resubmission. The simulator's `RequestLineage.mayBeOrdinary` checks both.

**Cost.** A job's overdue periods can conflict again. An ordinary period still runs late, so it [can overwrite a write made after the resubmission](ordinary-period-overwrites-later-write.md), like a timer after an outage.

**Tests.** `RecurringJobResubmissionTest.keepsAWriteThatFollowedTheDueTimeOfAnOverduePeriod` and `keepsAWriteThatFollowedTheDueTimeOfASecondTimerWithAnotherTarget`.
