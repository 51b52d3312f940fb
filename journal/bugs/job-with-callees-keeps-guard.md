# A restored job whose callees write or emit never ran as ordinary requests again

Found by a model-written review of the fix for [recurring jobs](resubmitted-recurring-job-stops.md). It is fixed for a job that sends its next period last.

**Symptom.** After a resubmission, the effect of every later period went on the worklist, and one ordinary write ended the job.

**Cause.** The step that sends the next period knew only its own call's writes, and the pairings of emits on its own key. So the job counted as polling, or as having an attempted effect left to repeat.

**Fix.** A successful reply tells the caller whether the callee's subtree has written or emitted, and with which earlier effects it has paired emits (`RerunOutputs`).
A callee that is resumed, or repeats its recorded reply, reads the pairings of its key from the store.

**Cost.** `CallMessage.Reply` gains `rerunOutputs`.

**Open.** A job keeps its guard if it sends before the step that writes or emits, since the send must decide, and that emit may yet be omitted. A caller has its callees' pairings only in memory,
so the same can follow a failover between a callee's reply and a later step's send.

**Failed attempt.** A send that precedes its call's writes dropped the guard if exactly one attempted effect was still unpaired, on the assumption that a later step would repeat it. The expected failure then passed,
but a job that omits that emit executed 3 charges instead of 2. `withholdsALaterPeriodsEmitIfACalleeOmittedAnExecutedEffect` now covers that order. Revising a recorded send when its sender ends was not attempted.

**Tests.** In `RecurringJobResubmissionTest`: `executesTheLaterChargesOfAJobWhoseCalleeEmitsThem`, `countsThePairedEmitOfACalleeWhoseReplyIsRepeated` and
`runsTheLaterPeriodsOfAJobThatWritesOnlyInACalleeAsOrdinaryRequests`. `withholdsALaterPeriodsEmitIfACalleeOmittedAnExecutedEffect` shows that the guard stays where an effect could be repeated.
`executesTheLaterChargesOfAJobThatSendsBeforeItsCalleeEmits` is expected to fail.
