# An empty worklist expired

**Found by** a model-run tester, on real processes.

**Symptom.** After the retention, a worklist without rows gave 410, so "nothing to do" looked like a loss.

**Cause.** `WorklistBuilder` took "expired, and no row" as lost. That predates the groups' own statement of whether they have kept all records.

**Fix.** The case is gone. A worklist that may lack rows is incomplete, with or without others.

**Test.** `ReportListsTest.listsAreGoneEvenIfEveryGroupHasALaterCopyOfAStream`.
