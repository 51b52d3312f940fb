# A containment released the effect of an add that overflows without an unfinished request's write

**Found by** a model-written test on real processes.

**Symptom.** A running request lowered a quota from `Long.MAX_VALUE` to 5. Another added 1, and its effect was executed. The first then read a forged value, and the repair listed the effect as irreversible.

**Cause.** `DependentSearch` counted an `add` as a read only after an operation or bytes.

**Fix.** Call a magnitude above 2^60 large. An `add` is a read after a put from or to a large number, and after followed adds whose deltas may sum to one. It is also a read if its own delta is large,
or if it moves away from zero to a large result. If only a tainted write hides a magnitude above 2^62, the containment's fold taints the `add`.

**Cost.** Such adds may wait although they would not overflow. Decrements of a counter that started at `Long.MAX_VALUE` stay independent.

**Tests.** In `DependencyCheckTest`: `addDependsOnAWriteWithoutWhichItOverflows` and `addWaitsIfItOverflowsWithoutATaintedAndARunningRequest`.
