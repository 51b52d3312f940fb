# A replay removed requests whose HTTP call a handover had only deferred

**Found by** a model-written test of the clients, on real processes.

**Symptom.** After one graceful restart, a replay removed 44 of 1,325 sales as `call_interrupted`. No call had failed.

**Cause.** The deferral is recorded as a reply with the outcome `OVERLOADED`, although the SDK repeats the call and the handler never sees it. The same held for an external call that was sent again after a crash or an outage.

**Fix.** An interrupted HTTP call does not count if the call's next wait, after at most one sleep, is the same HTTP call. A rerun gets the same events. This costs nothing, and applies to old records.

**Test.** `ReplayEngineTest.keepsARequestWhoseHttpCallWasOnlyDeferred`.
