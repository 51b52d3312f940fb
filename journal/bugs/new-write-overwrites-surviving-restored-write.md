# A second resubmission overwrites a later, surviving write, unlisted

Found by a model-written test, without faults. It also fails on `3b0d6be5` and `346f68fe`. [The fix for a surviving sibling](new-write-overwrites-surviving-sibling.md) does not cover it.

**Steps.** Ada's request sets `status` to `active` if there is credit. The forged credit is 0, so it writes nothing. Bob's request sets `closed` 2 s later. A repair undoes both, and its resubmission ends with `closed`.
A second repair undoes only Ada's request. `repair resubmit 2` exits with 0 and lists nothing, but `status` is `active`: Bob's write is lost. The same happens to a sibling's or parent's write in a tree whose first run never wrote the field.

**Cause**, from reading the code. `TreeFootprint.collectPositions` inherits no position for a field that the first run did not write, so it keeps the log position of the restored write. The surviving restored write counts at its first run, which is earlier, so `FieldWrites.isAfter` is false.

**Fix.** A restored step keeps the position at which it counted: the first run's for the field, else for the key, else none, so that it counts by time.
Two such writes of one tree then share a position or have none. [Their order in the undone resubmission](restored-child-conflicts-with-new-write-of-parent.md) decides between them.

**Cost.** On a key that its first run did not visit, a request is skipped as `write_conflict` if a restored write ran after its undone one, even if that write belongs before it: one that is new in the same resubmission, or that another repair's resubmission has repeated.
A request that an earlier release has resubmitted twice keeps the position that this release gave it.

**Test.** `RecurringJobResubmissionTest.skipsARestoredRequestWhoseNewWritePrecedesASurvivingWriteOfAnotherRequest`. Also `keepsTheOrderOfTheNewWritesOfAChildAndItsSurvivingParent` and `keepsALiveWriteToAKeyThatOnlyTheResubmissionsVisit`.
`resubmitsAWriteToAnUnvisitedKeyAfterTheNewWriteOfAnEarlierRequest` shows the false conflict, and is expected to fail.
