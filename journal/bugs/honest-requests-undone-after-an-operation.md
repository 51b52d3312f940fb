# Honest requests are undone after a surviving operation

**Found by** the model-written reports `clients` and `exact`. The simulator had found a relative, for which the oracle was loosened.

**How it showed.** After a forged write and one honest service-defined operation on a field, every later `add`, and every `get` of an unchanged value, was undone.

**Cause.** Log nodes have no service code. The clean value became symbolic, and each observation of it counted as different. An `add` had to join, because a symbolic
value could not hold one. For the same reason, an `add` that an earlier repair had kept could be applied before the operations that it follows, which gave a wrong value.

**Fix.** A symbolic value lists surviving adds too, in order. When a surviving step observes one, the fold stops, and the field's shard evaluates it, together with the
rest of the block. Compensations stay symbolic, so a new leader and the reports need no evaluation. A field that has lost an operation still differs until it is overwritten.

**Rejected.** Evaluating every operation at once costs a round trip for fields that nobody reads. Assuming that adds apply, and letting the shard check at staging,
would cancel repairs that can succeed.

**Cost.** A trace of such a field needs its shard, also for a plan, and one round trip for each block with an observation. The tracer does nothing else meanwhile. There are two
new messages. A containment does not evaluate, so it may hold more effects than the repair undoes, and `exposed` may list a query that read an equal value.

**Test.** `TracerTest` and `OperationEvaluationTest`. `HullFold` has lost its exception, and the oracle no longer demands that an equal reader joins.
