# After a rollback, a repair reorders a set whose interface declares a `Collection`

Found by a model-written test, on real processes. It is a regression of [the fix for forged lists](forged-list-orders-clean-set.md).

**Symptom.** An interface declared `Collection<Seat> getFree()`, and its only subtype had a `Set<Seat>`. Seats were sold during a temporary rollback. After a repair, the buyers had seats 1, 10, 100 and 101 instead of 1, 100, 101 and 102, without a warning.

**Cause.** `PathTypes.addWithSubtypes` included the interface, so its getter counted as another subtype's list.

**Fix.** It omits an abstract declared type that has subtypes and no type arguments.

**Limit**, by the code and without a test. A `Collection` in a generic or intermediate supertype still counts as a list. So does another subtype's `List<String>`, which the same model-written test showed.

**Cost.** None was measured. The getter no longer protects against the list of an undeclared subtype.

**Test.** `SubtypeSetOrderTest.restoresTheOrderOfASetThatItsInterfaceDeclaresAsACollection`.
