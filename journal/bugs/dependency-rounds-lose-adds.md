# A containment released an adder's effect after a put that was dependent through another log group

**Found by** a model-written test on real processes. It was a gap in [an earlier fix](dependency-check-disagrees-with-trace.md).

**Symptom.** A running request replaced a text with a number. A request that had read its write in another group set the field again, and a third added to it. The adder's effect was executed, and later listed as irreversible.

**Cause.** Each round of the dependency check had its own search. The first stopped at the second put, and the next did not know that adds were dependent before it.

**Fix.** A lookup lists the requests of the earlier rounds. If their writes directly precede a dependent's put, the search follows them again.

**Rejected.** A last round with all dependents passed the simulated case, without a new field. By reasoning, steady readers would make it repeat for a second.

**Cost.** `DependentLookup.earlierIds`, since schema 7. A lookup still has at most 16,384 ids. Some requests are followed twice, which was not measured.

**Test.** `DependencyCheckTest.addFollowsAPutThatIsDependentThroughAnotherGroup`.
