# A repair gives a clean set the order of a forged list

Found by a model-written test, on real processes, without faults or a deployment. It is a regression of [the restored order of sets](repair-sorts-set-by-other-members.md), and is open.

**Symptom.** Two subtypes had a set and a list of jobs under one member name. A forged request replaced the first with the second, with the same jobs in id order. After the repair, an operation had taken job 1 instead of job 2, without a warning.

**Cause.** `ArrayDigests.pathHash` covers only member names. `RecordedSetOrder` assumes that the recorded array was a set too, and takes the forged order for that of another version.

**Not fixed.** No fix was attempted. A revert would bring back wrong orders after ordinary deployments. Comparing the enclosing objects' type ids is untested.

**Test.** `AddedMembersTest.doesNotGiveASetTheOrderOfAForgedList` is expected to fail.
