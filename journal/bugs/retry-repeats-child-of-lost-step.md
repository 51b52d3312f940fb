# A retry repeats the child request of a lost step

**Found by** a model-written test on separate processes.

**Symptom.** A resubmitted transfer debited 10 in one log group. A later step sent a child that credited 10 in another. The first group was restored to the debit.
After `accept-loss`, the balances were correct, and the request had failed with `outcome_unknown`. A repair of its id omitted the child, and `--retry-failed` raised the credit to 20, with exit status 0.

**Cause.** The tracer reaches a child through its sender's `send` operation, which is lost. No index leads from a request id to the steps that have it as their parent.
So a repair also omits the child if its sender is tainted.

**Fix.** None. The warning of a resubmission that precedes a loss says that a retry can repeat child requests and effects, and the docs advise against the retry.

**Failed attempts.**

- `MarkedSearch` also searched the trace of a marked, resubmitted request, and added each request whose parent the selector names. The test below then passed.
  But the credit was still 20 if the child's sender was itself a child whose steps were all lost, and the child of a tainted sender stayed. The change was reverted.
- The child's id was added to the file of failed ids. In a second variant, a repair of its own undid the child first. Both times, the retry skipped the request as `descendant_marked`, which left neither debit nor credit.

**Cost.** The operator completes such a request by hand.

**Test.** `LostResubmissionTest.retryCreditsOnceIfLostStepHasSentChild` was expected to fail, and went with the old resubmission and its retry.

**Still open.** A repair omits the child of a lost, tainted sender, and lists it in `orphans`. It also omits the callee of such a caller, unlisted.
`LossLimitsTest.removalReachesAChildWhoseLostSenderHasReadAForgedValue` and `removalReachesACalleeWhoseLostCallerHasReadAForgedValue` are expected to fail.
