# After a second repair, a restored job conflicted with its own earlier period

Found by the model-written report `resubmit2`.

**Symptom.** A second repair undid a restored period, but not the one before it. The resubmission skipped it as `write_conflict`, so the job stayed stopped.

**Cause.** Positions were kept per tree. The surviving period counted at the first tree's last write to the field, and the undone one at its first. `FieldWrites.isAfter` excluded only writes with the same `originalId`.

**Fix.** Two writes that stem from one first run are compared by their own positions in `Rerun.orderedWrites`. One without an entry, such as any beyond the first 256, still counts at its tree's position, so the request is skipped and listed.

**Rejected fix.** It was reasoned about, not built. Excluding all writes of the first tree would let the period overwrite a sibling's write that really followed it.

**Cost.** `Rerun` gains `firstOriginalId` in schema version 7, and the message `FieldWrites` gains `stepPosition`.

**Tests.** In `RecurringJobResubmissionTest`: `resubmitsARestoredPeriodThatFollowsItsOwnJobsWrite` and `resubmitsTheLastPeriodsOfARestoredJobAfterEachRepair`. `skipsARestoredPeriodThatPrecedesASurvivingWriteOfItsOwnJob` covers the rejected fix.
