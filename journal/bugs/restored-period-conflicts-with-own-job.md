# After a second repair, a restored job conflicts with its own earlier period

Found by the model-written report `resubmit2`. It is open.

**Symptom.** A second repair undoes a restored period, but not the one before it. The resubmission skips it as `write_conflict`, so the job stays stopped.

**Cause.** Positions are kept per tree. The surviving period counts at the first tree's last write to the field, and the undone one at its first. `FieldWrites.isAfter` excludes only writes with the same `originalId`.

**Rejected fix.** It was reasoned about, not built. Excluding all writes of the first tree would let the period overwrite a sibling's write that really followed it. A correct fix needs a position for each descendant's writes.

**Test.** `RecurringJobResubmissionTest.resubmitsARestoredPeriodThatFollowsItsOwnJobsWrite` is expected to fail.
