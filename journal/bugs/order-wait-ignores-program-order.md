# A resubmitted step waited for an omitted write that could not race with it

Found twice by a model-written test of the fixes. The fix for [races of two writes](resubmitted-request-races-with-child.md) had caused it, and [the first correction](order-wait-hides-write-from-child.md) was too narrow.

**Symptom.** A step waited 2 s for a write that the new run omitted. The delay reversed another race, so that a child read too early. No list showed that.

**Cause.** All calls of a request with any parallel calls counted as racing, also its sequential ones. So did a child and a write that preceded its send.

**Fix.** `ProgramOrder` derives the order that calls and sends impose, and a step waits only for a write outside it. A wait that times out is listed as `reordered_write`, so `resubmit` exits with 3.

**Failed attempt.** Not waiting for a write that was over 10 s earlier in the first run. A timer for a fixed time that has passed has no delay in the new run, and races with such a write.

**Cost.** The message `Footprint` carries the call path and timestamp of each write and send. A request that omits a racing write is listed even if its result is right. Parallel calls whose replies were too large
to record count as sequential, so their reversed writes are listed, not prevented.

**Tests.** `ResubmissionTest.doesNotWaitForAnOmittedWriteThatProgramOrderPutsFirst`, `doesNotDelayAGrandchildForAWriteThatPrecededTheSendOfItsParent` and `listsTheOnlyWaitForRacingWritesThatTheNewRunsOmit`.
`waitsForARacingWriteThatWasLongBeforeInTheFirstRun` covers the failed attempt.
