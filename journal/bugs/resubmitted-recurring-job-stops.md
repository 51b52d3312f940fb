# A resubmitted recurring job stopped, and never executed an effect again

Found by the model-written reports `core2` and `resubmit2`. It is fixed for the periods that would have been due after the resubmission, with the exception under "Open".

**Symptom.** A job that sends itself with a delay was restored by a resubmission. The effect of every later period went on the worklist. One ordinary write, any time later,
failed the next period with a write conflict, which ended the job. Once the repair's records had expired, no list showed that.

**Cause.** Every descendant inherited the `Rerun`, at any depth. Its due time stayed behind the real time by the duration of the incident.

**Fix.** A new period is an ordinary request if its sending call has written or emitted, under the conditions of `Rerun.startsNewPeriod`. Other descendants may repeat an effect, or be overdue, and keep the `Rerun`.

**Failed attempt.** A wider rule also covered overdue periods, and ignored the earlier effects. It caused [a second payout](polling-resubmission-pays-twice.md) and [a lost write](overdue-second-timer-overwrites-write.md).

**Open.** The dropped period and the overdue ones put their effects on the worklist, and a conflicting write fails one, which ends the job. The history cannot tell such a period from the last stage of a
deadline, which must not overwrite that write. They take as long as the job had been down. All later periods do the same if an attempted effect has no emit in its place on the key of a sending step,
as when a callee emits it: a caller does not learn of its callee's pairings. So do those of a job that writes and emits only in callees, which counts as polling.

**Tests.** `RecurringJobResubmissionTest`. `continuesAJobAfterAWriteThatConflictsWithAnOverduePeriod` and `executesTheLaterChargesOfAJobWhoseCalleeEmitsThem` are expected to fail.
