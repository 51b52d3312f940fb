# A resubmission's status hid a late failure

Found by the model-written report `incident`.

**Symptom.** A delayed child of a resubmitted request failed after `done`. The list said `failed`, and the status kept "1 completed, 0 failed".

**Cause.** The status returned the counts that were saved at `done`.

**Fix.** After `done`, the status asks each log group for the failed requests, from the records that the list uses.

**Cost.** That status needs every log group, as the list does. Its first call reads the repair's records, and later ones continue from there.

**Test.** `ContainAndResubmitTest.countsADelayedChildThatFailsAfterTheResubmissionIsDone`.
