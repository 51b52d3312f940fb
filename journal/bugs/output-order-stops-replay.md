# After a restart, a replay removed every request whose output had a map with hashed keys

**Found by** a model-run tester of the clients, on real processes.

**Symptom.** With unchanged code, sales stopped as `not_reproducible` if they returned a `HashMap<Currency, Long>`, or a view of an immutable set or map.

**Cause.** [An earlier fix](set-in-output-stops-replay.md) sorted four classes of set. Any other order that differs between JVMs still failed the comparison with the record.

**Fix.** The comparison no longer depends on order (`OutputDigests`). It ignores that of an object's members, and of a set or a map that has no order of its own.
A rerun with an equal output gets the recorded bytes, if its own record has them. That also keeps the requests of 0.3.0 with a `Set.of`.

| option | why not |
|---|---|
| Sort more classes | A view hides its class, and sorting an ordered one has once credited another account. |
| Ignore the order of all arrays | Code that ranks a list differently would count as reproducing the call. |
| Ignore the order of all members, and of all arrays of an output that has a set | This was the first fix, and [hid a reordered list](set-hides-reordered-list.md). |

**Cost.** A binding's digest has 8 bytes instead of 4.

**Test.** `ReplayedHandlersTest.reproducesAnOutputUpToTheOrderOfItsMembersAndSets`.
