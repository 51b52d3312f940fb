# `add-shard` closed reopened rows of a worklist

**Found by** a model-written test. Ten delayed children of a resubmitted request repeated their payouts after a sign-off, which reopened the ten rows. After `add-shard`, only 4 were open.

**Cause.** A `Withheld` record takes its time from the step before it. A split leaves the record in the source's stream, but hides the step of a moved key there.
The time fell back to that of the request id, which precedes the sign-off. Expiry saved the same time. The fallback also applied if a page of a stream's copy lay between the step and the record.

**Fix.** `StepTimes` reads the unfiltered history, and takes the request's last step in the record's own stream. A move copies hidden steps too, so the step stays with the record.

**Failed attempts.** None.

**Cost.** None measured, and no format changes. A wrong time that expiry has already saved stays.

**Open.** The fallback remains for a step that expires before its record is saved. A shard appends the two together, but a page of a stream's copy can end between them, and each page has its own time. No fix was attempted.

**Tests.** `RetainedWorklistsTest.keepsTheTimeOfAStepWhoseKeyASplitHasMoved` and `ignoresACopiedStepBetweenARepetitionAndItsStep`. `keepsTheTimeOfAStepThatExpiresBeforeItsRepetition` is expected to fail.
