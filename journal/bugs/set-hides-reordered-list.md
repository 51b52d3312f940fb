# A replay missed that the order of a list or a map had changed

**Found by** a model's review of [the fix for hash orders](output-order-stops-replay.md), and a model tester on real processes.

**Symptom.** Code that ranked a `LinkedHashMap` differently, or a list beside a set, counted as reproducing a call. The replay ran it instead of the registered earlier version, and prizes went to another account.

**Cause.** A record does not say which containers have an order, and a callee had only a digest of its reply. So the order of members never counted, and one flag turned off that of all arrays.

**Fix.** The run's own value says which containers have an order. `OutputDigests` ignores the recorded order only at the paths of the others. A view has an order if its spliterator says so.
A binding carries the caller's recorded reply if that has several entries, since no digest can be corrected for paths that are not yet known.

**Cost.** Most replies are held twice during a replay, which counts in its memory budget, and are sent with the callee's task. This was not measured at full size.
If one element of a set has a list where another has a set, the elements cannot be paired by their paths. Both orders then count, so a difference stops and lists the request.
So does the order of a hash map's `values()`, and of a list or a linked map that is copied from a hash table.

**Test.** `ReplayedHandlersTest.reproducesAnOutputUpToTheOrderOfItsMembersAndSets`.

## What is left

A model tester showed that cost on real processes. With the same code and a plain restart, a replay stops an honest request as `not_reproducible` if its output has one of these:

- a declared `LinkedHashMap` that is copied from `Map.of`
- the `values()` of a hash map, beside a set
- a set of records, of which one has a `TreeSet` where another has a hash set

`76ec455c` compared the exact bytes. In the first two, the record and the run's value are the same as after a deployment that ranks a linked map or a collection differently, which must stop. So no comparison is right for both.
The third needs a matching of the set's elements by their values instead of their paths. That was not tried. A stop is listed, while a wrong match changes balances, so the order counts.

`ReplayedHandlersTest.reproducesAnOutputWhoseOrderDerivesFromAHashTable` is expected to fail.
