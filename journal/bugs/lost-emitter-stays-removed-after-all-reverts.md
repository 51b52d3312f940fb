# A lost emitter stayed removed after all repairs were reverted

**Found by** a model tester, on real processes. It was a regression of [keeping a lost request removed](resubmit-admits-message-of-lost-emitter.md), and was never released.

**Symptom.** A false alarm removed a sale whose payout waited in a topic, and a second removal was unrelated. The sale's group lost it. After the revert of the first removal and then of the second, the message got 409 and was on no list.

**Cause.** The first revert kept the sale removed, since a repair still stood, and did not record that. The last revert's candidates are its target's members, and those that a later repair has stopped or retained.

**Fix.** A revert records such a request as `RETAINED`. Each later revert then has it as a candidate, and the one after which no repair stands restores it.

**Rejected.** Restoring it in every revert: a standing repair may cover the same forgery, and without the request's steps nothing can show that. Its forged message would get 200.

**Cost.** Until the last revert, the message still gets 409.

**Test.** `CauseTest.onlyTheLastRevertAdmitsALateConsequenceOfALostEmitter`.
