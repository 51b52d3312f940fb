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

**The lift.** No repair cancels the held effect, since a reconciler's step is a fact. So on real processes a plain lift after both replays paid the 999,901.
Now a lift asks all groups for the reconcilers that the containment marks, and is refused with their ids unless it has `allow_forged_bookings`.

| option | result, by reading |
|---|---|
| The second repair cancels the effect | Its own reconciler books 999,920 back, as if the transfer had been paid. The books would be wrong, on no list. |
| It removes the first reconciler, and gives the second the payload before that | Right only if none of the first one's effects has run, which no shard knows alone. |
| The lift turns those effects into `held` rows | Not built. A clearance says only that an effect is tainted, not by what, and a delayed one is checked only when it is due. |
| Refuse only while effects are held | An effect that is not due yet is in no count. |
| `max_held` as the confirmation | The console fills it in, and 0 passes with a delayed effect. |

**What remains.** An operator must remove the effect's request, and correct the books. The lift also asks if nothing follows from the booking. A reconciler of an earlier release has no cause.

**Cost.** About 40 bytes per reconciler. After a repair, each run of a containment reads the reconcilers' steps once. So does a lift after a repair other than the cluster's first, which then needs all log groups, or the confirmation.

**Test.** `ContainmentHoldTest.effectThatDependsOnAReconcilerOfAForgedPayloadIsHeldUntilTheLift`. `ContainmentInvariant` follows the new edge in random runs.
`MissedBookingTest.liftNeedsAConfirmationIfAReconcilerHasBookedAForgedPayload`.
