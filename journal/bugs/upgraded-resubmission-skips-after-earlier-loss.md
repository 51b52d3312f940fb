# After an upgrade, a loss from before the incident makes a resubmission skip requests

**Found by** a model-written test of real processes. It is a regression of [the fix for lost results](resubmission-runs-twice-after-accept-loss.md).

**Symptom.** `3f568de5` accepts a loss. A later resubmission skips a request as `principal_contained`, and the metadata group writes a checkpoint.
After the upgrade and the lift, `repair resubmit` warns of a loss, and lists the request as `result_unknown`, although it never ran.

**Cause.** An earlier checkpoint gives `Resubmission.firstStartMillis` 0, which precedes every loss. A replay of the same command gives the time at which the repair was done, so replicas can disagree.

**Fix.** If a checkpoint has 0, `PolicyState` computes the value as a replay does. It stays 0 for a repair that precedes a loss of the metadata group.

**Remains**, from reading. The log groups keep their copy of the policy until its version changes. So a resubmission that is running, and not paused, during the upgrade still has 0 there, and lists its remaining requests.

**Test.** `MetadataStateTest.resubmissionInAnEarlierReleasesCheckpointStartsAfterItsRepair` and `restoredResubmissionHasNoStartTimeIfItsRepairPrecedesAMetadataLoss`.
