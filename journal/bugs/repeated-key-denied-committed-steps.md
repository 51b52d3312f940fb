# A repeated idempotency key denied committed steps

- **Found by** the model-written reports `leads` and `stress`: a repetition got 503 or 403, which say that nothing was written, after its command had committed steps.
- **Cause.** Refusals came before the journal was read, or from a process that cannot read it.
- **Fix.** A keyed command gets 403, 429 or 503 from the core only if its shard has found no earlier attempt, and otherwise 500 with the same message.
  A repetition also got 500 if the last step and the output together exceeded 32 MiB, since the output was not recorded. `DeferredOutput` now gives it a step of its own.
- **Cost.** While its shard is unavailable, even a first attempt gets 500. A refusal with 429 reads the store.
- **Test.** `IdempotencyKeyTest`: `repetitionThatWaitsInVainForTheRunningCommandHasAnUnknownOutcome`, `overloadRefusesOnlyCommandsThatHaveNotStarted`, `repetitionGetsAnOutputThatDoesNotFitIntoTheRecordOfItsStep`; `ResumptionScheduleTest.containmentHoldsTheResumptionUntilItIsLifted`.
