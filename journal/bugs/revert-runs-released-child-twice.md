# A revert ran a released child twice

**Found by** `ReplayPropertyTest`, once in 20,000 seeds, after its programs had got longer sleeps.

**Symptom.** A plan selects a held child. An operator releases that child before the commit. The revert restores the released request, and also runs the held one as a new child.

**Cause.** The repair had removed both ids. The sender binds only the last one, so the root with the former id went by the binding in its revision.

**Fix.** The sender tells each former id that a repair could restore that it is not sent. This costs nothing.

**Test.** `ReplayOrderCasesTest.revertRunsOnceAChildThatWasReleasedDuringItsRemoval`.
