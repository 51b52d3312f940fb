# A new run failed while another shard of its service was unavailable

**Found by** a model-written test of the fixes. It was a regression of `new-run-repeats-effect.md`.

**Symptom.** With another log group down, each repetition of an aborted command got 503, although it used one key and emitted nothing.

**Cause.** Each step waited without a limit for all shards of the service to report their attempted effects.

**Fix.** No step asks another shard. It stores each emit that may be executed (`EmitsDeferred`), and `DeferredEffects` decides about it once all shards have answered.
One append deletes the entry, and adds either a step with the emit or a `Withheld` record.

**Failed attempts.** A timeout of 2 s still delayed the command, and then listed its effects. At first it also applied to children, so a short outage put a delayed child's payout on the worklist.

**Cost.** Each effect of a new run waits for a round of messages and a flush of the stores, and its payload is in the log twice.
A new stream record and a new table. The question also goes to the shard of the root call, which may belong to another service and then reports only whether the request runs.

**Test.** `DeferredEffectsTest`, with a restart, a move, a split and a repair before the decision.
