# After a loss, a request that had run was skipped as `principal_contained`

**Found by** a model-written test on separate processes.

**Symptom.** Resubmitted transfers completed, and their principal was then contained. Their log group was restored to their sending steps.
After `accept-loss`, all 32 were skipped as `principal_contained`, although each had a credit in another group. `--failed-ids` wrote an empty file.

**Cause.** `Admission` held the request before `Resumption` could fail it. `Inbox` then took the missing marker as proof that it had never run, and withdrew it.

**Fix.** A containment does not hold a resubmitted request that may have lost steps. Its handler does not run, and it fails with `outcome_unknown`.

**Cost.** Such a request fails even if it never ran, as it does without a containment.

**Test.** `LostResubmissionTest.interruptsContainedRequestIfOnlyItsSendingStepSurvives`.
