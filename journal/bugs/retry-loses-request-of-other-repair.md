# The retry steps lost a request that another repair had undone first

Found by a model-written test of the fixes.

**Symptom.** Between `--failed-ids` and the repair of that file, another repair undid one of the failed requests. The retry did not list it, and the other
repair's resubmission skipped it as `marked`, with exit status 0. Applying one file twice did the same to all its requests.

**Cause.** The request belongs to the repair that undid it first, but the retry's selector marks it too. A mark counted as a retry only in the resubmission
of the marking repair, and only if no other repair marked the request.

**Fix.** The order to resubmit names the other repairs whose last resubmission had `--retry-failed`. A request runs if every repair that marks it is such a
retry, and selects it only by ids of failed requests. The flag of the undoing repair alone is not enough, since a later repair may have marked the request as malicious.

Until the retry is ordered, the undoing repair's resubmission skips the request as `retry_pending` and exits with 3, and skips its readers too. At first it was still `marked` in that order.

**Cost.** `SkipReason` gains `RETRY_PENDING`. `Policy.ResubmissionOrder` gains `retryRepairIds` in schema version 5. The undoing repair must be resubmitted after the retry, or again if it was resubmitted between the retry's repair and its resubmission.

**Test.** `ContainAndResubmitTest.retriesAFailedRequestThatAnotherRepairUndidFirst`. `RetryPendingTest` shows that `retry_pending` ends with these steps after other orders too.
