# A false claim of a loss stops a log group (partly open)

- **Found by** the fuzz test of a compromised shard, and the model-written report `journal`.
- **Symptom:** After an election, a shard sent a receipt that the log never gave. The group stopped, with its other services.
- **Cause:** A leader knew only that its log loses nothing within its own term.
- **Fix:** Every replica notes which owners it has seen append. That refutes their claims until both of its peers have rejoined, since a loss needs two replicas, and each asks the third before it votes.
- **Rejected:** Trusting every replica that has kept running. It may have been cut off while the other two committed the entries that they then lost.
- **Left:** A claim still stops the group if it comes from a standby, or from an owner that has not appended since the leader restarted, or since [the first election after both of its peers did](true-claim-of-loss-refuted.md). An honest process that was down during a loss sends the same message
  to a log in the same state. Only signed receipts could tell them apart, and they need [a key that outlives all log disks](../lineage.md).
- **Cost:** A status query between replicas has one more byte.
- **Test:** `LossWitnessTest.falseClaimOfALossStopsNoGroupAfterAnElection`, `claimCountsOnceBothPeersOfTheLeaderHaveRestarted`, `RejoinTest.continuityEndsOnlyWhenBothPeersHaveRestarted`.
  `LossWitnessTest.falseClaimOfALossStopsNoGroupAfterARestart` is expected to fail.
