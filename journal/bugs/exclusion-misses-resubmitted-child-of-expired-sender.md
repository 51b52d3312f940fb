# An excluded handler's resubmitted child was undone if its sender had expired

- **Found by** a model-written test on real processes, as a gap in [an earlier fix](exclusion-misses-expired-senders-started-child.md).
- **Symptom.** A command made a debit, sent a delayed credit, and expired. A repair undid the credit, and its resubmission restored it. A second repair had the command's handler in `exclude.handlers`, and undid the new credit.
- **Cause.** The search for descendants of expired requests followed parent ids, and a replacement's parent is the retained step that resubmits it.
- **Fix.** The search also takes the resubmissions of those descendants, with their own descendants. The warning names them.
- **Cost.** At least one more search of the history, if such a descendant is undone. Not measured. A forged replacement needs `include`, as its original does.
- **Left open.** Once the original child has expired too, its replacement is marked. A replacement does not record its original's parent, so it cannot be told from a resubmitted command. No fix was attempted.
- **Tests.** `ExpiredAncestorTest.replacementOfAnExpiredSendersChildIsNeitherMarkedNorExcluded`. `replacementOfAnExpiredChildIsNotMarked` is an expected failure.
