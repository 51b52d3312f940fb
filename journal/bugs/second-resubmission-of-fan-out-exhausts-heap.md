# A second resubmission of requests with many children ended the metadata nodes

Found by the model-written report `core`.

**Symptom.** 260 resubmitted requests with 70 children each were undone again. Their resubmission ended one leader of log group 0 after another with
`OutOfMemoryError`.

**Cause.** One question asked for all descendants of 256 requests, and the footprint of each had a copy of its tree's `Rerun`.

**Fix.** Only a root's footprint has its `Rerun`, a question names at most 256 requests, and the scheduler frees a footprint once its request runs.

**Cost.** One more round trip for each 256 descendants.

**Test.** `ResubmissionCasesTest.describesTheDescendantsOfResubmittedRequestsInBoundedAnswers`.
