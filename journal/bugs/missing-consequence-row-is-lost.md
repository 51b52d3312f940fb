# A `missing_consequence` row vanished, or stayed closed

**Found by** a model-run tester of the clients (the closed row), and by reading (the expiry).

| symptom | cause | fix |
|---|---|---|
| The open row of a removed command vanished when that command expired, so nobody credited it. | The row was derived from the command's record. | Before the record expires, its group retains a copy. That was [incomplete](missing-consequence-row-forgets-restoration.md). |
| An operator credited by hand and signed the row. A later removal undid the payout, and the row stayed closed, so the forged credit stayed. | The row got its effect's `LISTED` event, which says that a later worklist has it. That worklist has only the effect. | `ConsequenceJoin` turns the event into `RESOLVED`, which opens a signed row and closes any other. |

A group does not know which effects are `unchanged`, so it retains each undone consequence. Retaining it as a refusal was rejected: the worklists from before its removal would list it.

**Cost.** A new record type, only in the retained worklists. These entries count against their 16 MiB, and are dropped first, like refusals. The worklists that could list a dropped one are then flagged as incomplete.

**Tests.** `MissedBookingTest.rowsOfMissingConsequencesOutlastTheirCommands` and `signedRowOfAMissingConsequenceOpensAgainWhenARemovalUndoesItsEffect`.
