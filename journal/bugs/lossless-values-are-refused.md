# An empty `Optional` and helper fields got 422

**Found by** a model tester, on real processes. It was a regression of the [fix for a `Pattern`'s flags](pattern-loses-flags.md), and was never released.

**Symptom.** These got 422, and after an upgrade a replay stopped the acknowledged requests that had them:

- `Optional.empty()` in a `Map<String, Object>`, and a client's input with an omitted `Optional` member that a handler passed on;
- a null `JsonNode` in a stored map, and an exception without a cause;
- a passed class with a helper field, such as a `DateTimeFormatter`, a comparator or a `PropertyChangeSupport`.

**Cause.** That fix distinguished null from an empty `Optional`, although both mean absent. It also refused each JDK object without `equals` whose Java serialization failed or differed, which does not prove a loss.

**Fix.** Null and an empty `Optional` are the same again, and a stored container accepts null elements. An exception is compared by its message and cause.
In a field that the JSON does not set, a JDK object without `equals` passes, as in the last release, except for a `Pattern`.

**Limit.** A null `Optional` reads back as empty. A helper that differs from its initializer's, such as a seeded `Random` in a field without a getter, is replaced without an error. The manual says both.

**Test.** `LosslessValueTest`. Its `refusesAHelperFieldThatDiffersFromItsInitializer` is expected to fail.
