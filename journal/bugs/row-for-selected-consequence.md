# A row asked for a forged command that a selector had removed

**Found by** a model tester, on real processes. It was a regression of `1403798c`.

**Symptom.** An attacker's command with a genuine cause gets 422, and a replay selects it. Its repetition gets 409, and the worklist had an open `missing_consequence` row with the forged input.

**Cause.** The repetition of a [failed and undone consequence](repeated-failure-is-dropped-without-row.md) records a refusal. The shard does not know why the run is undone, and every refusal gave a row.

**Fix.** A refusal gives only an `uncertain_consequence` row while a failed delivery with the same cause, key, handler and input is removed because a selector matches it. Such a delivery is retained when it expires.
The first fix omitted the row, which [hid an honest message](selected-copy-hides-honest-refusal.md).

**Limit.** A refusal has no principal. So a command that gets 409 for its cause, without an earlier run, has a row whoever has sent it.
A removal of the sender does not change that row. `RedeliveryTest.refusedInputOfASelectedPrincipalIsNoMissingConsequence` is expected to fail.

**Test.** `RedeliveryTest.repetitionOfAFailedAndSelectedDeliveryHasAnUncertainRow`.
