# With a map of 40 objects and two deployments, a repair reassigns seats

Found by a model-written test, without faults. It passes on `3b0d6be5`. By the code, it is a regression of [matching shapes by path](repair-takes-shape-of-another-class.md).

**Steps.** `Show` has a `Map<String, Row>` with 40 rows, and then a `Map<String, Set<Seat>>`. Version 1 sets it, and the attacker changes the title. Version 2 adds `Seat.note`, and four buyers buy. Version 3 adds `Seat.label`.
The repair changes the confirmed seats 1, 10 and 101 to 101, 102 and 103. With 5 rows it does not.

**Cause**, from reading the code. A path includes map keys, so each row takes one of the 32 qualified shapes, and that of `Seat` is dropped. Its unqualified shape is recorded, but `findAddedNames` no longer uses it. It takes the input's members, of version 1, for the operations of version 2.

**Fix.** The tracer also sends the first and the last path of each of its 32 shapes, whatever other paths the value has.

**Limit.** If the clean result has the class at neither of these paths nor at one of the 32 outermost ones, the input's members are still used.

**Cost.** Up to 64 more hashes for each operation, and none for a value with at most 32 qualified shapes. No format changes.

**Tests.** `AddedMembersTest.usesTheRecordedShapeOfAClassAfterManyMapEntries` and `omitsAnAddedMemberAfterMoreThan32Paths`.
