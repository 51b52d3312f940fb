# A new member changed the order of a resumed child's JSON

- **Found by** a model-written test of the clients: 10 of 10 children were interrupted between their debit and their credit by a graceful deployment.
- **Causes.** A set is sorted by its elements' JSON, and `1}` follows `12}` while `1,` precedes `12,`. And an older version appended a member that it kept, where the newer one writes it at its own position.
- **Fix.** If the JSON differs from its record, it is compared once more, with each sorted array sorted again without the members that have their default in every element. A kept member keeps its position.
- **An attempt that failed.** The first version always sorted. A model-written test of the fix found that this interrupted children with a list that the new member had made sorted, and changed stored digests.
  The second sorted without all default members. A further test had an older member that was false in only some elements, so the order differed from the recorded digest's.
- **Not covered.** A set that an older version has rewritten is in that version's order. If the kept members order it differently, a newer version that repeats that step stops, and lists the request.
- **Tests.** `DefaultMembersTest`, `UnknownMembersTest`.
