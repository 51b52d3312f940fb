# A cause followed the code of its attempt

**Found by** model-written tests.

**Symptom.** After a reconciler was deployed, a replay removed a consequence and also booked the difference. With a new compensator, a revert and a release credited twice. Each attempt of a released effect had another token.

**Cause.** The token had the effect's kind at the attempt, while the shard reconciles with its present code. A released effect has no timestamp, so its token took the clock's.

**Fix.** A token names its type. Heartbeats carry the types with a reconciler or compensator, the metadata group stores them, and each run and closure has them. The stronger of the two kinds counts,
so a rolling deployment errs towards a row. A change starts a plan's run again. A released effect's token takes the time of its id.

Heartbeats alone would not do: a new coordinator has none at first, so each failover would discard the traces.

**What remains.** Tokens of earlier releases have no type. A deployment between a repair's commit and its pairing is not noticed.

**Cost.** 8 bytes per token and consequence, and one command of the metadata group per change of the types.

**Tests.** `CauseTest.consequenceStaysIfAReconcilerIsDeployedAfterItsEffect`, `revertRestoresNoConsequenceIfACompensatorIsDeployedAfterItsEffect` and `allAttemptsOfAReleasedEffectHaveOneCause`.
