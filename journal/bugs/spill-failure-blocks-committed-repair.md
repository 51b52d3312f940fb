# One spill failure blocks a committed repair

**Found by** the model-written report `leads`.

**How it showed.** After the commit, a new leader's tracer could not extend its spill file once. The repair stayed `blocked` and a restarted shard served nothing, also when
the disk had space again, until the leader changed.

**Cause.** A refusal ends a tracer for good. That cancels a repair before its commit, but after it nothing replaced the tracer.

**Fix.** The leader starts a new tracer for a prepared or committed closure, with a backoff from 1 s to 32 s.

**Cost.** Each attempt restarts the feeds that are incomplete.

**Test.** `SpillFailureTest`.
