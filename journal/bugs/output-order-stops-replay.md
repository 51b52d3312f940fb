# After a restart, a replay removed every request whose output had a map with hashed keys

**Found by** a model-run tester of the clients, on real processes.

**Symptom.** With unchanged code, sales stopped as `not_reproducible` if they returned a `HashMap<Currency, Long>`, or a view of an immutable set or map.

**Cause.** [An earlier fix](set-in-output-stops-replay.md) sorted four classes of set. Any other order that differs between JVMs still failed the comparison with the record.

**Fix.** The comparison no longer depends on order (`OutputDigests`). That of members never counts. That of arrays does not count if the output has a set that is no `SequencedSet`.
A rerun with an equal output gets the recorded bytes, if its own record has them. That also keeps the requests of 0.3.0 with a `Set.of`.

| option | why not |
|---|---|
| Sort more classes | A view hides its class, and sorting an ordered one has once credited another account. |
| Ignore the order of all arrays | Code that ranks a list differently would count as reproducing the call. |
| Parse the recorded output with its type | A callee's output is only in its caller's record, so each binding would have to carry it. |

**Cost.** A binding's digest has 8 bytes instead of 4. In an output with a set, the order of its lists is not checked either.
A callee that runs again may reply in the order of its present JVM, and its caller then runs on that, as it would have live.

**Test.** `ReplayedHandlersTest.reproducesAnOutputUpToTheOrderOfItsMembersAndSets`.
