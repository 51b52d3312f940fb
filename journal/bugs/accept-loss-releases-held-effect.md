# `accept-loss` released a held effect

**Found by** a model-written test on real processes.

**Symptom.** An effect was held because its request had read a forged value in another log group. That group lost the read. After the acceptance and a restart of the effect's shard, the effect was executed during the containment.

**Cause.** A hold is not durable, and the trace of the shorter history found the request clean.

**Fix.** Each group reports its last accepted loss, and the containments' runs restart with the latest. If a containment was in force then, no request from before the acceptance is cleared, and the status warns of that.
The bound cannot be narrower: an id does not say when its request ended, and the taint may have come through any request with a lost step.

**Cost.** Clean effects from before the acceptance wait for the lift too. A containment whose `from` has changed no longer has its first creation time, so any loss since its search start counts.
One component each in `HoldReport` and `ContainmentScope`.

**Not covered.** The read stays lost. A repair undoes that request only if it is marked, and requests after the acceptance that read its writes are clean.
So are its descendants that are sent after the acceptance.

**Tests.** `IncidentLossTest.effectStaysHeldIfItsTaintedReadIsLost` and `laterContainmentHoldsNoCleanEffectFromBeforeTheLoss`.
