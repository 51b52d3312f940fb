# Each emitting step of a resubmitted request waited 250 ms

**Found by** a model-written test of the fixes. It was a regression for resubmissions; new runs always had it.

**Symptom.** A resubmitted child with 300 payouts took 80 s, so its successor was skipped with `dependency_pending`.

**Cause.** A step waits until the store has the request's earlier pairings, and nothing requested a flush.

**Fix.** A waiting step has the store flushed as soon as the record is durable, and continues right after that.

**Cost.** One write to the store for each such step.

**Test.** `RepeatedEffectsTest.resubmittedStepsDoNotWaitForThePeriodicFlushOfTheStore`.
