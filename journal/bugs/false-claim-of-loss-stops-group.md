# A false claim of a loss stops a log group (open)

- **Found by** the fuzz test of a compromised shard, and the model-written report `journal`.
- **Symptom:** After an election, a shard sends a receipt that the log never gave. The group stops, with its other services.
- **Cause:** A new leader cannot tell a forged receipt from one that its log has lost.
- **Fix:** Not attempted. Ignoring the claim would hide real losses. Signed receipts need [a key that outlives all log disks](../lineage.md).
- **Test:** `LossWitnessTest.falseClaimOfALossStopsNoGroupAfterAnElection`, expected to fail. Without the election, the claim is ignored, which another test there shows.
