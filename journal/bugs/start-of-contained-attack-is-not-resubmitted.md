# A resubmission skipped the first second of a contained attack

**Found by** a model-written test on real processes.

**Symptom.** A containment had kept an attack past the retention, and its run had restarted, as after a failover. After the repair, the honest requests of the attack's first second were skipped as `history_expired`.

**Cause.** The history expired up to the oldest member, but a resubmission requires a margin of 1 s before a request's first step.

**Fix.** The pin includes that margin, and the clock skew. A repair that reaches past the retention pins everything that has not expired at its creation, so it keeps the margin.

**Cost.** 2 s more history.

**Test.** `ContainedHistoryTest.resubmitsATaintedRequestAfterTheContainmentsRunHasRestarted`.
