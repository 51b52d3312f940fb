# A resumed callee got null for an added empty list

- **Found by** a model-written test of [an earlier fix](resumed-callee-gets-reordered-input.md), which had caused it. A graceful deployment interrupted a callee after it had paid 1 of 12 sellers.
- **Cause.** If an added member had reordered a set, the callee got its whole first input, which lacks that member.
- **Fix.** It gets the new input, with the elements in the first input's order. Only if that still differs in more than default members does it get the first input.
- **Cost.** A reordered input is scanned several more times, once for each resumption.
- **Tests.** `ResumptionTest.calleeResumesWithTheAddedMembersOfReorderedNestedSets`. `calleeResumesWithItsFirstOrderIfAnAddedMemberHasReorderedASet` now expects the added member too.
