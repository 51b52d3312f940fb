# Three tests could not show what they were meant to

**Found by** the model-written report `journal`.

**Symptom and cause.** `TlsClusterTest` tried three times. `RaftReplicaTest` bounded only the median of three failovers. Four safeguards could be removed without a failing seed, because no random run reaches their schedules.

**Fix.** `TlsClusterTest` tries once, which exposed [a hang](newer-checkpoint-blocks-catch-up.md). `RaftReplicaTest` also bounds the detection time and the election rounds of each failover.
Each of the four safeguards has a [directed test](../simulator.md) that fails without it. The product pays nothing for this.

**Tests.** Those two, `CutoverTest`, `LookupTest` and `RegressionScheduleTest`.
