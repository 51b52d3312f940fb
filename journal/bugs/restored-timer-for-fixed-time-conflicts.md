# A restored timer for a fixed time failed at a write that preceded that time

Found by the model-written report `resubmit2`. It is fixed for a time that is still ahead.

**Symptom.** An auction sent its closing with the delay `deadline - now()`. After a resubmission, a bid before the deadline failed the closing with a write conflict.

**Cause.** The due time was the first run's send time plus the new run's delay, which is shorter.

**Fix.** A timer with a shorter delay that ends within 1 s of its counterpart's due time counts from that due time, [whatever its input](fixed-time-timer-with-other-input-conflicts.md).

**Open.** If the fixed time has passed, the handler passes the delay 0, and the timer counts from the first send. It fails at a write before that time, and is listed. A handler also passes 0 if only the forged value
had caused the first delay. Counting from the first due time would let that timer overwrite a later write, unlisted.

**Failed attempt.** A send with the delay 0 counted from its counterpart's due time, if that had passed. `countsFromAFixedTimeThatHasPassed` then passed, and `countsFromTheFirstSendIfOnlyAForgedValueCausedTheDelay` failed.

**Proof that no rule on the records is right.** Let a handler send its timer with `max(0, deadline - now())`, where the deadline is a function of a field. The forged value gives 16 s, a live write follows at 10 s, and the resubmission at 20 s.
For the clean value, one handler's deadline is 16 s, and another's is 0 s. Both record the same reads and delays in both runs. The first timer must overwrite the live write, and the second must not.
Only a `send` that takes a time, or a run of the handler with its first clock, could tell them apart. Until then, the timer fails and is listed, which loses no confirmed write.

**Cost.** `PriorDescendant` gains `delayMillis` in schema version 6. Older records read as 0, and keep the old estimate.

**Test.** `RestoredDueTimeTest`. `countsFromAFixedTimeThatHasPassed` is expected to fail.
