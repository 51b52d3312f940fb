# A joined process could stop any log group

- **Found by** a model-written test of the operator's tools.
- **Symptom:** One forged receipt from a joined process stopped a log group that held no stream of its service.
- **Cause:** A message without an envelope counts as that of the sender's home shard. A joined process has none, and the group took the unknown shard for a split that it had lost.
- **Fix:** A log node drops a stream message without an envelope unless its sender has a shard's id.
- **Test:** `LossWitnessTest.claimUnderTheIdOfAJoinedProcessStopsNoGroup`.
