# A second resubmission overwrote a later, surviving write of the same tree

Found by the model-written report `resubmit6`, on real processes. It was a regression of [the fix for restored periods](restored-period-conflicts-with-own-job.md).

**Symptom.** A child set a field only in its resubmission, and its sibling set that field later. A second repair undid only the first child, whose next run overwrote the sibling's value, unlisted.

**Cause.** A write that the first run lacked counts at the tree's first write to the field, here the sibling's. Equal positions did not conflict.

**Fix.** They conflict.

**Cost.** Such a child is also skipped as `write_conflict` if its write had followed the surviving one. [A later fix](restored-child-conflicts-with-new-write-of-parent.md) narrows that.

**Test.** `RecurringJobResubmissionTest.skipsARestoredChildWhoseNewWritePrecedesASurvivingWriteOfItsSibling`.
