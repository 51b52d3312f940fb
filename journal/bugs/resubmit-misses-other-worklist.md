# `repair resubmit` exited with 0 after it had reopened a row of another repair

**Found by** a model that read the fix of `sign-off-closes-reopened-row.md`.

**Symptom.** A second repair undid a resubmitted request. Its resubmission repeated the payout, whose row opened again on the first repair's worklist. The command did not mention it, and exited with 0.

**Cause.** It read only its own repair's worklist.

**Fix.** Such an effect is a repeated `undone_effect` there. The command looks for open rows of these effects on the worklists of the other finished repairs, names those repairs, and exits with 3.

**Cost.** If there is such an effect, the command waits for the worklist of each finished repair.

**Test.** `SignOffTest.resubmitReportsARowThatReopensOnAnEarlierWorklist`.
