# An owner without acknowledgements delayed its own failover

- **Found by** `FailoverTest.servesTheKeysAgainWithinTwoSeconds`, after an unrelated change had shifted the simulator's random numbers.
- **Symptom.** If an owner reached its log group but got no answers, a standby served only after up to 2.65 s. That exceeded 2 s in 11 of 60 seeds.
- **Cause.** The owner created a second append while it was searching for the leader. That append first reached the leader with a later retransmission, and the leader counts a lease from the receipt.
- **Fix.** An owner that has lost its leader creates no second append until it gets an acknowledgement. The same 60 seeds then take at most 1.996 s.
- **Failed attempt.** Waiting after every retransmission. If only an append is lost, the next one tells the leader that the owner is alive, so a repair closed its stream. `CutoverScheduleTest` showed that.
- **Cost.** After a change of leader, new records can wait for one more commit. Not measured.
- **Test.** The same, with `ACKNOWLEDGEMENT_LOSS`.
- **What remains.** On real processes under load, with the leader's packets to the owner dropped, a model-written test saw commands in flight fail only after 2.2-2.7 s, much as before. It did not time the takeover.
  Two appends may be in flight before the owner notices the loss.
