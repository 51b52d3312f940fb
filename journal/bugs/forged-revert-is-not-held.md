# A containment released the readers of a forged revert

**Found by** a model-written test of the core.

**Symptom.** A token's owner lowered a rate, and the thief set it back. Payouts that read the rate were executed during the containment. The repair, which excluded the owner's request, listed them as irreversible.

**Cause.** The containment left out all of the principal's writes, which together changed nothing. A repair leaves out a subset.

**Fix.** In a containment's fold, a `get` differs once a member has changed the field, until a surviving write replaces the value. An `at_least` differs if its threshold is within the range of values that subsets of the members' writes
can give. A member's write of the unchanged value still taints nothing.

**Cost.** A containment's closure can be larger than any repair's, so more honest effects may wait for the repair. Its fold cannot skip a block with a member's `set`. Neither was measured.

**Test.** `ContainmentScopeTest.readIsTaintedIfUndoingOneOfTwoWritesChangesIt`.
