# Two undone siblings conflict although no write survives

Found by a model-written test, without faults. It passes on `3b0d6be5`. By the code, it is a regression of [the fix for a surviving sibling](new-write-overwrites-surviving-sibling.md).

**Steps.** A child sets `status` to `active` only in its resubmission. Its sibling later debits 50 and sets `closed`. A second repair undoes both.
`repair resubmit 2` runs the first, and lists the second as skipped with `write_conflict`. The order stays `active`, without the debit.

**Cause**, from reading the code. The new write counts at the tree's position for the field, which is the sibling's. The children are now separate originals, and equal positions conflict in `FieldWrites.isAfter`.

**Fix.** At equal positions, [the order of the undone resubmission](restored-child-conflicts-with-new-write-of-parent.md) decides. A write of the same repair counts at the log position of the write that it replaces.

**Cost.** That of the linked fix.

**Test.** `RecurringJobResubmissionTest.resubmitsARestoredChildAfterTheNewWriteOfItsUndoneSibling`.
