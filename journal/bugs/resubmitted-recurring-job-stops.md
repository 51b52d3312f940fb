# A resubmitted recurring job stopped, and never executed an effect again

Found by the model-written report `core2`.

**Symptom.** A job that sends itself with a delay was restored by a resubmission. The effect of every later period went on the worklist. One ordinary write, any time later,
failed the next period with a write conflict, which ended the job. Once the repair's records had expired, no list showed that.

**Cause.** Every descendant inherited the `Rerun`, at any depth. Its due time stayed behind the real time by the duration of the incident.

**Fix.** A delayed child that no earlier run sent is an ordinary request if its sender is a delayed request that did not start in the first run, and if it either repeats that
dropped sender's key and handler, or was due only after the resubmission. Other descendants may repeat an effect, or be overdue, and keep the `Rerun`.

**Cost.** The dropped period itself still puts its effect on the worklist, and conflicts with a write after its due time. So do the overdue periods of a job that alternates between keys or handlers.

**Test.** `RecurringJobResubmissionTest`.
