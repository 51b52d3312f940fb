# A false claim of a loss stops a log group (open)

- **Found by** the fuzz test of a compromised shard, and the model-written report `journal`.
- **Symptom:** After an election, a shard sends a receipt that the log never gave. The group stops, with its other services.
- **Cause:** A leader knows only that its log loses nothing within its own term. An honest process sends the same message after a real loss.
- **Failed attempt:** Every replica noted which owners it had seen append, and refuted their claims until both of its peers had rejoined. That [hid real losses](true-claim-of-loss-refuted.md), which is worse, and was undone.
- **Rejected:** Trusting every replica that has kept running. It may have been cut off while the other two committed the entries that they then lost.
- **Left:** A claim stops the group if it comes from a standby, or from an owner that has not appended in the leader's term. Signed receipts would tell the claims apart, but they need [a key that outlives all log disks](../lineage.md).
- **Considered, and not built:** A key in the log fails for the loss that matters most: an empty log draws a new one, and cannot check a true claim. A key from the root token fails likewise once lost machines get a new token.
  A store is also up to a second ahead of its saved receipt, so each write of it would need a signed position first. Each gap there turns a stopped group into one that serves old data, which is the worse fault.
- **Test:** `LossWitnessTest.falseClaimOfALossStopsNoGroupAfterAnElection` and `falseClaimOfALossStopsNoGroupAfterARestart` are expected to fail.
