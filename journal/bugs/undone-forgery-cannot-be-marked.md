# A forgery that was undone as tainted could not be marked

Found by the model-written report `incident`.

**Symptom.** Two tokens were stolen, and the first repair undid the second token's request as tainted. `repair plan --principal` for that token
cancelled itself, so the runbook resubmitted the forgery and executed its payout.

**Cause.** Only a committed selector marks an undone request, and the command line cancelled every plan without a live marked request.

**Fix.** Such a plan is kept if the selection has undone requests, with a note that applying it keeps them from being resubmitted.

**Cost.** Repeating the plan of a finished repair now gives an empty plan and exit status 0, instead of a cancelled one and 1.

**Test.** `ContainAndResubmitTest.marksAForgeryThatAnEarlierRepairUndidAsTainted`.
