# A lift exceeded `max_held` just after a handover

**Found by** the model-written report `incident`.

**Symptom.** A lift with `max_held` 100 released 5,000 forged children.

**Cause.** A child counts as held once its receiver has refused it in this session, but the shard declared its counts complete by its effects alone.

**Fix.** During a containment, a new session is `uncounted` until every child that was due at its start has had an answer.

**Cost.** If a receiver is down at that time, the sender stays uncounted, and a lift with `max_held` is refused.

**Test.** `HeldWorkTest.restartedSenderIsUncountedUntilItsHeldChildrenAreRefusedAgain`.
