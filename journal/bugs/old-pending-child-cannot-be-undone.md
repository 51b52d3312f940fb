# A pending child whose sender has expired cannot be undone (open)

**Found by** a model-written test of the core.

**Symptom.** A forged child with a delay above the retention is held by a containment, but no repair drops it. A repair by principal marks nothing, and one by id is refused. After the lift it runs.

**Cause.** The tracer finds a child without a step only through its sender's step. Only the sender's outbox still has it.

**Not fixed, and not attempted.** The history cannot tell a child that never started from one whose steps have expired, and undoing the latter would be wrong. The selection would have to ask the outboxes and the
receivers' markers, and the selector would have to carry their answer.

**Test.** `ContainmentScopeTest.repairOfThePrincipalDropsAHeldChildWhoseSenderHasExpired` is an expected failure.
