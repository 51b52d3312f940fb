# `repair resubmit` ignored two options, and started for an expired repair

**Found by** a model's review of the code.

**Symptom.** `--retry-failed` had no effect on a running or paused resubmission, with exit status 0. `--failed-ids` with `--no-wait` or `--rate 0` emptied the file.
For an expired repair, the command started a resubmission before it failed with 410.

**Cause.** A running resubmission changes only its rate, the file was written although no results were read, and only the lists checked the expiry.

**Fix.** The first gets 409, the second is a usage error, and the third gets 410 before anything starts.

**Cost.** A start asks each log group about the expiry, with a timeout of 2 s. A group that is down is ignored.

**Test.** `ContainAndResubmitTest.undoesAndRetriesARequestThatFailedMidway`, for the options. `ReportListsTest.listsAreGoneEvenIfEveryGroupHasALaterCopyOfAStream`, for the expiry.
