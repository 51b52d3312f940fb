# A repair during the expiry of pairings reversed honest payments

**Found by** a model-written test of the unchanged product.

**Symptom.** While a shard deleted 10,000 expired pairs, an unrelated removal compensated or reconciled up to 4,972 honest effects of each type.

**Cause.** The scan deleted all emits' entries before any effect's. An effect without its emit counts as one that has lost it.

**Fix.** One record deletes both entries of a pair, after the batches that would otherwise bring its effect back. A pairing also ignores all expired entries, which covers a scan that the earlier release had begun.
Ignoring them was not enough alone, since a shard can move to a group whose expired epoch is lower.

**Cost.** None. The scan reads one table less.

**Test.** `EffectPairingTest.repairDuringTheExpiryIgnoresTheExpiredPairs`.
