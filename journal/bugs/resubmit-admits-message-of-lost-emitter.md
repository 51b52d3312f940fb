# A resubmit admitted the forged message of a lost emitter

**Found by** a model tester, on real processes. `76ec455c` has it too.

**Symptom.** A removal undid a sale whose payout of 99 still waited in a topic. The sale's log group lost it, and the removal was resubmitted. The message then got 200, and the ledger booked the forged 99.

**Cause.** A resubmit restored every candidate that nothing stopped. A lost request has no call that could stop it, or announce a changed emit, so its causes were valid again.
[The earlier fix](forged-values-return-after-loss.md) covered only consequences that had already run.

**Fix.** A candidate from before an accepted loss is restored only if some engine has evaluated one of its calls, and has broadcast `EngineMessage.Found`. The revert of the only incident still restores everything.

**Cost.** One broadcast for each such candidate. A lost request stays removed without a row, so its honest messages get 409 too.

**Open.** A lost child request whose sender survives looks like one that was dropped before it ran. The resubmit runs it as a new child under its id, which makes the causes of its lost run valid.
Keeping them revoked after `DROPPED` was rejected on reading: a new child's released effect has the same decisions after a removal and its revert, once the closure that first ran that child has expired.

**Tests.** `CauseTest.resubmitAdmitsALateConsequenceOnlyIfItsEmitterIsNotLost`, and the expected failure `resubmitAdmitsNoLateConsequenceOfALostChild`.
