# A repair gives a clean set the order of a forged list whose type it does not resolve

Found by a model-written test, on real processes, without faults or a deployment. It is the remainder of [an earlier bug](forged-list-orders-clean-set.md), and is open.

**Symptom.** Two subtypes had a set and a list of jobs under one member name, and a forged request replaced the first with the second. After the repair, an operation had taken job 1 instead of job 2, without a warning.

**Cause.** `PathTypes.isListInASubtype` returns false unless it finds two array types for the path.

| declaration | why the list is not found |
|---|---|
| `@JsonSubTypes` is on a `List` member, and the element type is not sealed | `findTypes` passes no member for a container's content. |
| Only `defaultImpl` or `Id.CLASS` names the list's subtype | It is no declared subtype, and a `Collection` in the supertype [does not count](repair-reorders-set-declared-as-collection.md). Only `defaultImpl` has a test. |
| The list is in a `@JsonValue` record | `isArray` does not resolve `@JsonValue`. |
| `JsonTypeInfo.As.WRAPPER_ARRAY` | The path has a level without a declared type. |

**Not fixed.** No fix was attempted. Treating a path without any type as a list is untested. By the code, it would cover the first and third case, but a repair could then reorder every set below such a declaration after a rollback.

**Test.** `SubtypeSetOrderTest.doesNotGiveASetTheOrderOfAForgedListInAnyDeclaration` is expected to fail for each declaration.
