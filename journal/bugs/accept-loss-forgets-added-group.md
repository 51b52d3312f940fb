# `accept-loss` forgot a log group that was added later

- **Found by** the model-written report `operator`.
- **Symptom:** group 0 lost the entries of an `add-group`. After `accept-loss`, the layout had one group again, and the other group's data, repair and containment were gone.
- **Cause:** the metadata group took the groups to ask, and the witnesses to wait for, from its own layout, which was among what it had lost.
- **Fix:** the resumption asks every group of the cluster file. After a restart of its replicas, the metadata group also waits for the file's groups that its layout lacks. That wait ends after 10 s, because such a group may never have started.
- **Cost:** a group that is only written into the file delays a restart of group 0 by 10 s, and blocks `accept-loss --group 0` until it is started or removed.
- **Tests:** `LossWitnessTest.acceptanceKeepsAGroupWhoseAdditionWasLost`, `restartedMetadataGroupWaitsForAGroupWhoseAdditionWasLost`.
