# After a restore, an added log group on stale disks displaced the later writes

**Found by** a model-written test of the operator's tools.

**Symptom.** A backup from before `add-group` and `move-stream` was restored, and the data directories of the added group stayed. A second `add-group` stopped group 0.
After the advised `accept-loss` of both groups, all 40 writes since the restore were gone.

**Cause.** The new nodes got the same directories. Their data is evidence that the metadata group has lost entries, and an acceptance adopts their newer layout.

**Fix.** On a development cluster, `add-group`, `add-shard` and `add-service` refuse a new node whose data directory is not empty, before they write or start anything.

**Cost.** None.

**On other hosts**, whose disks the command cannot see, the group's [incarnation](../disks-and-losses.md#stale-disks-of-an-added-group) sets them aside.

**Failed attempts.** `LossGuard` ignored the evidence of a group that the layout lacks. That kept the writes, but a metadata group that has really lost the addition no longer stopped:
`LossWitnessTest.restartedMetadataGroupWaitsForAGroupWhoseAdditionWasLost` failed.

A second attempt ignored that evidence only once the metadata group had been checked. The simulator then kept the later write.
But in a second scenario, group 0 had really lost the addition, and the added group returned after the 10 s timeout. Group 0 no longer stopped, so that loss went undetected.
Both cases send the same evidence. Ignoring all messages of such a group also kept `add-group` from completing.

**Test.** `ClusterGrowthTest`. `StaleGroupDisksTest`.
