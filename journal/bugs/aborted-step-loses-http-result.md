# An aborted step loses the result of the HTTP call before it (open)

- **Found by** a model, from reading.
- **Symptom:** The step after a `callOverHttp` of a child request times out. The resumed handler gets `OUTCOME_UNKNOWN`, although the call had succeeded.
- **Cause:** The result is recorded with the next step, and an aborted step is not part of the journal.
- **Fix:** Not attempted. The result needs a journal entry of its own, which changes the stored format of resumption.
- **Test:** `ResumptionTest.stepThatTimesOutAfterAnExchangeGetsItsResultAgain`, expected to fail.
