# Staging was quadratic in one key's compensable effects

**Found by** a model-run tester.

**Symptom and cause.** A shard acknowledged chunks of its feed only once its counts of compensated effects covered them. Those counts need a pairing of each changed key, with all its staged effects.
The group sends 16 chunks at a time. So a key with very many effects was paired once per 16 chunks, and the feed waited for each pairing.

**Fix.** Only the last staged chunk waits for the counts, which is all that the group's decision needs. The others are acknowledged at once, so the feed arrives while a pairing runs.

**What is left.** While chunks keep arriving, one background thread pairs the key again and again. That delays nothing, but takes CPU time.

**Test.** `EffectFindingsTest.onlyTheLastChunkWaitsForTheFindings`. It was not timed with real processes.
