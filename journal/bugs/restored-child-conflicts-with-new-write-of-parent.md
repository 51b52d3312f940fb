# A restored child conflicts with its parent's earlier, new write

Open. Found by a model-written test, without faults. It passes on `3b0d6be5`. By the code, it is a regression of [the fix for a surviving sibling](new-write-overwrites-surviving-sibling.md).

**Steps.** A request sets `status` to `approved` if there is credit, and sends a child that sets `shipped`. The forged credit is 0. The first resubmission writes both values, and a second repair undoes only the child.
`repair resubmit 2` lists it as skipped with `write_conflict`, although no later write exists. The order stays `approved`.

**Cause**, from reading the code. The parent's new write counts at the position of the child's first write, and equal positions conflict in `FieldWrites.isAfter`, as for [two undone siblings](undone-siblings-conflict.md).

**No fix was attempted.** An untried suggestion: at equal positions, use the order in which both writes ran in the first resubmission.

**Test.** `RecurringJobResubmissionTest.resubmitsARestoredChildAfterTheNewWriteOfItsSurvivingParent` is expected to fail.
