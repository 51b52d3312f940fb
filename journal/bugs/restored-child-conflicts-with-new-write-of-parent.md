# A restored child conflicts with its parent's earlier, new write

Found by a model-written test, without faults. It passes on `3b0d6be5`. By the code, it is a regression of [the fix for a surviving sibling](new-write-overwrites-surviving-sibling.md).

**Steps.** A request sets `status` to `approved` if there is credit, and sends a child that sets `shipped`. The forged credit is 0. The first resubmission writes both values, and a second repair undoes only the child.
`repair resubmit 2` lists it as skipped with `write_conflict`, although no later write exists. The order stays `approved`.

**Cause**, from reading the code. The parent's new write counts at the position of the child's first write, and equal positions conflict in `FieldWrites.isAfter`, as for [two undone siblings](undone-siblings-conflict.md).

**Fix.** `RestoredPositions` records the log positions of the undone run's restored writes. Equal positions do not conflict if all other restored writes to the field ran before the first of those.

**Cost.** From the second resubmission on, `Rerun.lastPositions` has two more entries for each written field. They use flagged terms, because a new component would make stored data of schema version 7 unreadable. The message `FieldWrites` gains two components.
A new write still counts at its tree's last write to the field, so a child is skipped and listed if the first run wrote that field in several steps.

**Test.** `RecurringJobResubmissionTest.resubmitsARestoredChildAfterTheNewWriteOfItsSurvivingParent`. Also `keepsTheOrderOfNewWritesInAThirdResubmission` and `resubmitsAChildWhoseNewWriteFollowedThatOfALaterSibling`.
`resubmitsAChildWithTwoWritingStepsAfterTheNewWriteOfItsSurvivingParent` shows the remaining conflict, and is expected to fail.
