# A reconciler paid a contained principal's amount

**Found by** a model-written test.

**Symptom.** Two contained principals had forged one rate. The replay of the later one corrected a payout of 99 to the other's 1,000,000, and the reconciler's child paid the difference at once.

**Cause.** A reconciler is a root request without reads, so no trace connected it to its input.

**Fix.** Its record has a `Cause` that names the emit. Containments follow it, and repairs do not. A containment also marks a reconciler whose emit a repair has taken away
since the containment began. Otherwise the second replay would end the hold: the emitter is clean then, but the first step still has the forged amount.

| option | result, by reading |
|---|---|
| Defer the reconciler until a clearance, and merge it with the next one | Nothing forged would be booked. But containments are not traced until the sweep has ended, which waits for reconcilers, and the key would be held meanwhile. |
| Remove a reconciler with its emit | It breaks the promise that later repairs keep its step. |
| Refuse the first replay | The other order can have the same fault. |

**What remains.** No repair cancels the held effect, since a reconciler's step is a fact. An operator must remove its request before the lift. A reconciler of an earlier release has no cause.

**Cost.** About 40 bytes per reconciler. After a repair, each run of a containment reads the reconcilers' steps once.

**Test.** `ContainmentHoldTest.effectThatDependsOnAReconcilerOfAForgedPayloadIsHeldUntilTheLift`. `ContainmentInvariant` follows the new edge in random runs.
