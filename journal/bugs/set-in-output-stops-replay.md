# After a restart, a replay removed every request with a `Set` in an output

**Found by** a model-written test of the clients, on real processes.

**Symptom.** With unchanged code, 10 of 10 sales stopped as `not_reproducible`. Their output, or their callee's, had a `Set.copyOf` or a `HashSet` of enum constants.

**Cause.** Inputs and payloads had sorted sets, but outputs did not, and the order of those sets differs between JVMs.

**Fix.** An output's set is sorted unless it has an order of its own. Sorting alone would have stopped the recorded requests with a `HashSet` of strings, whose order is stable.
So an original that does not match is encoded again in hash order.
A rule that sorts only sets with unstable hashes was rejected: it cannot see through views such as `unmodifiableSet`.

**Cost.** Such a set is serialized twice.

That left other classes, and the requests of 0.3.0 with an order that no later JVM repeats. [A later fix](output-order-stops-replay.md) covers both.

**Tests.** `HandlerOutputTest.sortsOnlyTheSetsWithoutAnOrderOfTheirOwn`, and `ReplayedHandlersTest.reproducesAnOutputWhoseSetWasRecordedInHashOrder`.

**A regression.** The first version dropped the type ids of a set member with `@JsonTypeInfo`, since Jackson passes those only to a container serializer. A test of the fix found that.
Inputs had always had that defect. `HandlerOutputTest.sortedSetKeepsTheTypeIdsOfItsMember` covers both.
It also took a set without `Spliterator.ORDERED` as unordered, and so sorted `reversed()` views and wrapped `EnumSet`s, with which a replay credited another account. Now only the JDK's hash sets are sorted.
