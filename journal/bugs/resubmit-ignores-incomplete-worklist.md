# `repair resubmit` took an incomplete worklist as proof that no effect had reopened

**Found by** a model's review of the code.

**Symptom.** After `accept-loss`, a resubmission repeated an effect. The command exited with 0, and gave no warning that the worklist was incomplete.

**Cause.** Its search for reopened rows ignored the pages' `incomplete_reasons`.

**Fix.** It prints them once for each worklist that it reads, and exits with 3.

**Cost.** If the gap is permanent, so is that exit status.

**Test.** `AcceptLossTest.resubmitNeedsFollowUpIfIncompleteWorklistMayLackReopenedEffect`.
