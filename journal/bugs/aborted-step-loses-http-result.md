# An aborted step lost the result of the HTTP call before it

- **Found by** a model, from reading.
- **Symptom:** The step after a `callOverHttp` of a child request timed out. The resumed handler got `OUTCOME_UNKNOWN`, although the call had succeeded.
- **Cause:** The result was recorded with the next step, and an aborted step is not part of the journal.
- **Fix:** In a resumable call, the result gets a step of its own before the handler sees it. The new event `Completed` says so, so a record of an earlier release is still repeated without that step.
- **Cost:** One more step and record per HTTP call of a resumable request. Nothing waits for that record.
- **Test:** `ResumedRequestsTest.stepThatTimesOutAfterAnHttpCallGetsItsResultAgain`.
