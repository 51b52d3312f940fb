# A replay paid a forged amount after it was done

**Found by** a model-written test of the unchanged product.

**Symptom.** The bank was down when a forged payout was attempted. A replay listed it as `changed`, and the next attempt paid it. A restore or an accepted loss did the same without any attempt.

**Cause.** The pairing took an attempted effect for an executed one, and left a `changed` effect in the outbox.

**Fix.** A `changed` effect leaves the outbox with its pairing, which is marked as abandoned. Its row has `outcome: unknown` until a sign-off says whether it was executed: see [the design](../unknown-outcomes.md).

**Cost.** A replay waits up to 10 s for a running attempt of a `changed` effect, as a removal does. One new record, and a sign-off that needs `executed` and a shard.

**Test.** `UnknownOutcomeTest`. `EffectInvariant` checks in all random runs that no attempt of a `changed` effect starts after the commit.
