# A repair sorted a set by other members than the version that had written it

- **Found by** model-written tests on real processes. A repair gave honest buyers other seats, and ended as `done` without a warning:
  after seats were sold during a temporary rollback from `Seat(number, note)` to `Seat(number)`, and after `Seat(number, legacy)` had lost `legacy`.
- **Cause.** A version sorts a set by the members that it knows, and inserts the unknown ones afterwards. So the [shapes of a recorded result](repair-adds-members-to-results.md) do not determine its order.
- **Fix.** The tracer also sends a digest of each array of objects: 32 bits for its elements, and 32 for their order. If a set of the repeated result has exactly those elements in another order,
  `RecordedSetOrder` sorts it by subsets of its members until the digest matches. It changes nothing without a match, or unless the JSON reads back the same, so lists keep their order.
- **Failed attempt.** An element's hash that ignored null, 0, false, and the order of members and nested arrays. A model-written test on real processes forged only such a difference, which moved the element.
  The repair then restored the forged order, without any deployment (`doesNotRestoreTheOrderThatAForgedElementCaused`).
- **Rejected**, not run: sorting after the unknown members are inserted. Existing records have the other order, and a repair during a rollback would sort without the members that its clean value lacks.
- **What remains.** A set whose elements the repair changes matches no digest, so its order can differ from that of a history without the attack.
  `setWithOtherElementsHasTheOrderOfATemporaryRollback` and `setWithOtherElementsHasTheOrderOfAVersionWithARemovedMember` still fail with this fix, and are expected to.
  Nor does a set whose recorded elements have other members, as in a repair during a rollback, or contain sets in another order. `restoresTheOrderOfALaterVersionInASetButNotInAList` and `restoresTheOrderOfNestedSets` passed only with the failed attempt, and are expected to fail.
  Only the 32 outermost distinct arrays have a digest, and the search covers about 32 subsets of the first 16 member names, and their suffixes.
- **Cost.** Up to 32 more hashes for each operation, in the same component. The tracer and the shard scan each result once more. A set in another order needs three more decodings and encodings of the result, and up to about 100 sorts. The time was not measured.
- **Tests.** `AddedMembersTest.setWithTheRecordedElementsHasTheRecordedOrder`, `keepsTheRecordedOrderAfterTheLastMemberWasRemoved` and `restoresTheRecordedOrderOfASetButNotOfAList`.
