# A repair gives a clean set the order of a forged list

Found by a model-written test, on real processes, without faults or a deployment. It is a regression of [the restored order of sets](repair-sorts-set-by-other-members.md).

**Symptom.** Two subtypes had a set and a list of jobs under one member name. A forged request replaced the first with the second, with the same jobs in id order. After the repair, an operation had taken job 1 instead of job 2, without a warning.

**Cause.** `ArrayDigests.pathHash` covers only member names. `RecordedSetOrder` assumes that the recorded array was a set too, and takes the forged order for that of another version.

**Fix.** `PathTypes` finds the types that all subtypes declare for the array's path. If one is a list, an array or a set with an insertion order, the set does not take the recorded order. The value's other sets still do.

**Cost.** For such a set, the earlier bug is open again: a repair can reorder it after a rollback, or after its elements have lost a member. A set in another order needs one more parse for each path, which was not measured.

**Rejected**, not run: comparing type ids. The tracer computes the digests, and does not know which member is one.

**Limit**, by the code and without a test. The search omits the subtypes that the running version does not declare, the type arguments of generic subtypes, and the members below a type id that is a wrapper.

**Tests.** In `AddedMembersTest`: `doesNotGiveASetTheOrderOfAForgedList` and `restoresOnlyTheOrderOfANestedSetThatIsASetInEachSubtype`. `restoresTheOrderOfASetThatIsAListInAnotherSubtype` shows the cost, and is expected to fail.
