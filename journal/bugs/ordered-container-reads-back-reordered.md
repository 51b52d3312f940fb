# Ordered containers read back in another order

- **Found by** a model-written test on real processes. A callee's `LinkedHashMap` member arrived sorted. A stored `PriorityQueue` in a `Queue` member polled 1, 5, 3. A `LinkedHashSet` in a `SequencedCollection` member was stored sorted.
- **Cause.** All maps were sorted, and all sets that are not declared as `SequencedSet`. A queue is written in its iteration order, and read as a `LinkedList`.
- **Fix.** In an output, a member that is declared as `SequencedMap` or `LinkedHashMap` keeps its order. Clients see that order too.
- **Correction.** A model-written test showed that the fix ignored `@JsonPropertyOrder(alphabetic = true)`. That annotation and `WRITE_SORTED_MAP_ENTRIES` sort such a member again.
- **What remains.** The two stored forms. By the code, also a sorted set's or map's comparator, and a `LinkedHashMap` that is in an input, in a list, or the whole output.
  No compatible fix exists for stored values and inputs: other bytes would make unfinished requests diverge from their digests, and a refusal would fail correct programs that rebuild the container after each read.
- **Tests.** `HandlerOutputTest.calleeOutputKeepsOnlyADeclaredInsertionOrder` and `sortingAnnotationOverridesADeclaredInsertionOrder`. `StoredJsonTest.priorityQueueInAQueueMemberKeepsItsOrder` and `setInASequencedCollectionMemberKeepsItsOrder` are expected to fail.
