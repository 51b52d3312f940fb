# A resubmission ran a child that an operator had completed

Found by a model's test on real processes.

**Symptom.** A transfer's child was interrupted after its debit, and the operator made the credit by hand. A repair undid the child, and its resubmission credited the amount again, with exit status 0.

**Cause.** The plan checked the outcome only of a client's request. A failed child ran again too, as did a failed or interrupted descendant of a resubmitted request.

**Fix.** The plan checks each request of a tree, and skips the root as `original_failed` or `original_interrupted`. Two kinds still run:

- A resumable child without a recorded end, since only a cutover ends it that way. A child of a release without resumption is skipped, since it recorded no interruption in its own steps.
- A failed resubmitted request or descendant. The runbook's remedy for it is to undo it and run it again.

**Cost.** One more lookup in the history for each undone child with several steps. A request whose child failed because of the forged value is now listed, and not run.

**Test.** `UnfinishedChildResubmissionTest`. No test has a child of a release without resumption.
