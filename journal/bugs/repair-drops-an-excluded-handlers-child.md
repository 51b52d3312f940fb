# A repair dropped the waiting child of an excluded handler's command

**Found by** a model-written test on real processes. It was a regression of [an earlier fix](resolved-selector-misses-an-expired-senders-child.md).

**Symptom.** A command made a debit, sent a delayed credit, and passed the retention. A repair of its principal that excluded its handler dropped the credit, and the debit stayed.

**Cause.** An exclusion covers descendants, but `ChildFilter` compared `exclude.handlers` only with the child's own handler.

**Fix.** That part of the earlier fix is undone: with `exclude.handlers`, the filter matches no child.

**Left open.** Such a repair again keeps a forged child of an expired sender, and a lift runs it. The comparison with the child's handler was the failed attempt.
The stored data cannot tell the two cases apart, since the sender's handler expires with its root step.

**Tests.** `ExpiredSenderTest.exclusionOfAnExpiredSendersHandlerKeepsItsChild`. `repairThatExcludesAnUnrelatedHandlerDropsAHeldChild` is an expected failure.
