# A repeated idempotency key denied committed steps

- **Found by** the model-written reports `leads` and `stress`: a repetition got 503 or 403, which say that nothing was written, after its command had committed steps.
- **Cause.** Refusals came before the journal was read, or from a process that cannot read it.
- **Fix.** A keyed command gets 403, 429 or 503 from the core only if its shard has found no earlier attempt, and otherwise 500 with the same message.
- **Cost.** While its shard is unavailable, even a first attempt gets 500. A refusal with 429 reads the store.
- **Test.** `IdempotencyKeyTest`: `repetitionThatWaitsInVainForTheRunningCommandHasAnUnknownOutcome`, `overloadRefusesOnlyCommandsThatHaveNotStarted`; `ResumptionScheduleTest.containmentHoldsTheResumptionUntilItIsLifted`.
