# The runbook's sign-off command closed an unseen repetition

**Found by** a model-written test of real processes.

**Symptom.** The operator listed a payout as not `repeated`, and reversed it. Meanwhile a restored child repeated it. The runbook's `repair sign-off --type` closed the row, and the seller was unpaid.

**Cause.** A sign-off by category without the `reviewed_` members is unconditional, and the runbook's command omitted them.

**Fix.** That command has the three `--reviewed` options, and the documents say what omitting them means.

**Remains.** A sign-off by category without `reviewed_digest` still closes an unseen repetition.

**Failed attempt.** A default `reviewed_digest` of 0 rejects every plain `sign-off --all` or `--type` of an open, repeated row, which scripts for `346f68fe` can rely on.
`SignOffTest.resubmitReportsARowThatReopensOnAnEarlierWorklist` and `reopenedEffectNeedsAnotherReview` failed with it.

**Test.** `CategorySignOffTest.runbookCommandHasTheReviewOptions`. `signOffWithoutADigestRejectsAnUnseenRepetition` is expected to fail.
