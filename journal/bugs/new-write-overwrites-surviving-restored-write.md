# A second resubmission overwrites a later, surviving write, unlisted

Open. Found by a model-written test, without faults. It also fails on `3b0d6be5` and `346f68fe`. [The fix for a surviving sibling](new-write-overwrites-surviving-sibling.md) does not cover it.

**Steps.** Ada's request sets `status` to `active` if there is credit. The forged credit is 0, so it writes nothing. Bob's request sets `closed` 2 s later. A repair undoes both, and its resubmission ends with `closed`.
A second repair undoes only Ada's request. `repair resubmit 2` exits with 0 and lists nothing, but `status` is `active`: Bob's write is lost. The same happens to a sibling's or parent's write in a tree whose first run never wrote the field.

**Cause**, from reading the code. `TreeFootprint.collectPositions` inherits no position for a field that the first run did not write, so it keeps the log position of the restored write. The surviving restored write counts at its first run, which is earlier, so `FieldWrites.isAfter` is false.

**No fix was attempted.** An untried suggestion: if the root has an earlier `Rerun`, use only the inherited positions, for fields and keys, and compare by time for a key that the first run did not visit.

**Test.** `RecurringJobResubmissionTest.skipsARestoredRequestWhoseNewWritePrecedesASurvivingWriteOfAnotherRequest` is expected to fail.
