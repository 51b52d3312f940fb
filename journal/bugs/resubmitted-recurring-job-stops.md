# A resubmitted recurring job stopped, and never executed an effect again

Found by the model-written reports `core2` and `resubmit2`. It is fixed for the periods that would have been due after the resubmission, with the exception under "Open".

**Symptom.** A job that sends itself with a delay was restored by a resubmission. The effect of every later period went on the worklist. One ordinary write, any time later,
failed the next period with a write conflict, which ended the job. Once the repair's records had expired, no list showed that.

**Cause.** Every descendant inherited the `Rerun`, at any depth. Its due time stayed behind the real time by the duration of the incident.

**Fix.** A new period is an ordinary request if its sending call has written or emitted, under the conditions of `Rerun.startsNewPeriod`. Other descendants may repeat an effect, or be overdue, and keep the `Rerun`.

**Failed attempt.** A wider rule also covered overdue periods, and ignored the earlier effects. It caused [a second payout](polling-resubmission-pays-twice.md) and [a lost write](overdue-second-timer-overwrites-write.md).

**Open.** The dropped period and the overdue ones put their effects on the worklist, and a conflicting write fails one, which ends the job. They take as long as the job had been down.
The history cannot tell such a period from a stage of a deadline, which must not overwrite that write. These options were reasoned about, not built:

| option | why not |
|---|---|
| Let a period overwrite writes that follow the resubmission | A deadline's overdue stage would overwrite them too, and no list would show that. |
| Do so only in a step that sends the next period | So does each stage but the last of a longer deadline. |
| Discard the period's writes, but keep its send | The next period would run without the writes that it reads. |
| Shorten the delays until the job has its first schedule | Child requests would start before their delay, and a polling request would use up its attempts at once. |

[A job whose callees write or emit](job-with-callees-keeps-guard.md) was a second open case.

**Tests.** `RecurringJobResubmissionTest`. `continuesAJobAfterAWriteThatConflictsWithAnOverduePeriod` is expected to fail.
