# A compensator ran after its effect was reported as failed

**Found by** the model-written reports `clients` and `leads`.

**Symptom.** The report said `compensation_failed`, so a person would refund again, although the compensator then succeeded.

**Cause.** One call that took over 30 s gave the final status, without a retry, while the service allows it 60 s. And a paused old owner
called the compensator without checking its lease.

**Fix.** A call counts as one of the 6 failures after 120 s, and a late success still counts. No call starts without a lease.

**Cost.** A compensator that hangs delays `done` for up to 6 attempts, instead of 30 s.

**Tests.** `EffectsTest.slowCompensatorThatSucceedsIsReportedAsCompensated` and `compensatorIsNotCalledWithoutALease`.
