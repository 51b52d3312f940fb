# A restored job's ordinary period can overwrite a write that would have followed it

Found by a model-written review of the fix for [an overdue second timer](overdue-second-timer-overwrites-write.md). It is open.

**Symptom.** A deadline has two stages with one key and handler, and a repair drops the first. The second would have been due 4 s after the resubmission, and runs after 10 s.
It overwrites a write at 6 s, which would have followed it without the incident. No list shows that.

**Cause.** A resubmitted request runs its delays anew, so all its timers are late by the same time. The second stage counts as a recurring job's next period, and has no guard.

**Why it is open.** Every period of a restored job is late by that time, for ever. So a job either overwrites such a write or ends at one, and its history equals that of a deadline with enough stages.
Guarding any fixed number of periods moves the case to a longer deadline, and puts more effects on the worklist. A last stage with its own handler keeps its guard.

**Failed attempt.** `Rerun.startsNewPeriod` kept the guard for every period that runs later than it would have. The test below passed, but no restored job became ordinary again: its later effects
were not executed, and a write ended it. Six other tests of `RecurringJobResubmissionTest` failed.

**Test.** `RecurringJobResubmissionTest.keepsAWriteThatFollowedTheDueTimeOfALastPeriodAfterTheResubmission` is expected to fail.
