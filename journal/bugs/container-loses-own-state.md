# A container lost its comparator or its own fields

- **Found by** model-written tests on real processes. A field of `Cart extends ArrayList` read back as 0, and a descending `NavigableSet` as ascending, after status 200.
- **Cause.** Both read-back checks saw only elements: that of stored values compares JSON, and that of passed values ended at `equals`, which a container defines by its elements.
- **Fix.** `ContainerState` says what else a container has. Both checks compare that with the container that a reader creates, also inside equal records and containers.
  Refusing every comparator was rejected: a descending map in a member that is declared as `Map` loses nothing that its type promises.
- **Left.** A comparator other than `CASE_INSENSITIVE_ORDER` or a `Collator` that equates unequal elements, in an unordered member, is dropped. So are the fields of a direct implementation of `List`
  in a member that is declared as `List`: they cannot be told from those that hold a library's elements. The access order of a `LinkedHashMap` has no accessor.
- **Cost.** One more walk over a passed value that has containers. The time was not measured. A replay stops an earlier request that has stored such a value.
- **Test.** `ContainerStateTest`. Two of its tests show the comparator and the `List`, and are expected to fail.
