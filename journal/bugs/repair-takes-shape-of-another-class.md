# A repair took one class for an earlier version of another

- **Found by** two model-written tests of [an earlier fix](repair-adds-members-to-results.md), which had caused it. A repair gave honest buyers other seats of a set: once after two classes had gained a member, and once without any deployment.
- **Cause.** Any recorded shape that was a subset of a class's names counted as its earlier version. So `Row(number)` made `Seat(number, vip)` omit `vip`, and the set got an order that no version had written.
- **Fix.** The tracer also sends each shape with its JSON path, and only a shape at a path of the class counts. Of several, the one that omits the fewest members wins. Nothing is omitted if the input has the class's present shape.
- **Cost.** Up to 64 hashes for each operation, instead of 32. No format changes.
- **Tests.** `AddedMembersTest.omitsOnlyTheAddedMemberOfEachOfTwoClasses` and `ignoresARecordedShapeAtAnotherPath`.
