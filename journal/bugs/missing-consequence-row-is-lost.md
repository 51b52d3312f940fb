# A `missing_consequence` row vanished, or stayed closed

**Found by** a model-run tester of the clients (the closed row), and by reading (the expiry).

| symptom | cause | fix |
|---|---|---|
| The open row of a removed command vanished when that command expired, so nobody credited it. | The row was derived from the command's record. | Before the record expires, its group retains a `ConsequenceUndone`, unless another delivery of the message survives. |
| An operator credited by hand and signed the row. A later removal undid the payout, and the row stayed closed, so the forged credit stayed. | The row got its effect's `LISTED` event, which says that a later worklist has it. That worklist has only the effect. | `ConsequenceJoin` turns the event into `RESOLVED`, which opens a signed row and closes any other. |

A group does not know which effects are `unchanged`, so it retains each undone consequence. Retaining it as a refusal was rejected: the worklists from before its removal would list it.

**Cost.** A new record type, only in the retained worklists. These entries count against their 16 MiB, and are dropped first, like refusals. The worklists that could list a dropped one are then flagged as incomplete.

**Tests.** `MissedBookingTest.rowOfAnUndoneConsequenceOutlastsItsCommand` and `signedRowOfAMissingConsequenceOpensAgainWhenARemovalUndoesItsEffect`.

## What is left

A model-run tester showed that a row forgets its restoration when the restoring command expires: an unsigned row opens again, and a reopened one closes or vanishes. No fix has been tried, and it has no test.
The group must also retain that delivery. It can find those with an undone record, but no index leads from a command to the refusals of its message.
