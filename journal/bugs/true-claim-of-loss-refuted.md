# A leader refuted a true claim of a loss

- **Found by** a model-written test of the fixes for data loss.
- **Symptom:** Two replicas were restored while the third was suspended. That one became the leader, and ignored the owner's report of lost writes. A process that joined answered with an old value.
- **Cause:** Against [false claims](false-claim-of-loss-stops-group.md), a replica trusted the appends that it had applied since both of its peers last rejoined. The suspended one applied its old log's tail after those rejoins.
- **Failed attempt:** Trusting only the appends of a term after both rejoins. One restored peer is enough to elect the third replica, so the other need never rejoin.
  With that one killed, the loss went undetected in 2 of 2 runs on real processes.
- **Fix:** A leader again refutes a claim only by the appends of its own term.
- **Cost:** A compromised service can again stop its group with a false claim after an election.
- **Test:** `LossWitnessTest.trueClaimStopsALeaderThatWasPausedDuringTheLoss`.
