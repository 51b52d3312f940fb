# `repair release --all` paid a discarded duplicate

**Found by** a model-written test. After a replay or a resubmit, a discarded or undecided duplicate was an ordinary row with `outcome: unknown`, under an id that no receiver knew.

**Cause.** An attempt under its own id counted as safe. The original had used another id.

**Fix.** Such a row has `may_have_other_id`, and only its id releases it. A bulk release counts it as `skipped`.

**Test.** `RestoreForkTest.discardedDuplicateThatARepairListsIsReleasedOnlyByItsId`.

**Cost.** A pairing has no ancestry, so the mark is on every unknown outcome of an effect from after the first restore. An exact mark would need a flag in tombstones and pairings. The console does not show it.
