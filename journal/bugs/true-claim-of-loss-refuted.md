# A leader refuted a true claim of a loss

- **Found by** a model-written test of the fixes for data loss.
- **Symptom:** Two replicas were restored while the third was suspended. That one became the leader, and ignored the owner's report of lost writes. A process that joined answered with an old value.
- **Cause:** The rejoin of both peers reset the replica's continuity, but the leader that it knew from before the loss restored it at once. The old log's tail then counted as appends since the loss.
- **Fix:** After both peers have rejoined, continuity starts only with a command of a later term.
- **Cost:** Appends between those rejoins and the next election refute a [false claim](false-claim-of-loss-stops-group.md) only within their own term.
- **Test:** `RejoinTest.continuityNeedsANewTermAfterBothPeersHaveRestarted`.
