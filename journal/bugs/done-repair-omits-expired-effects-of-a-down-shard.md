# A done repair omitted the effects of a down shard's expired requests

**Found by** a model-written test. The fix of `old-delayed-effect-cannot-be-cancelled.md` introduced it.

**Symptom.** The summary, `effects` and the worklist omitted them with `incomplete: false`. After the shard's restart, the summary and the pages of `effects` still did. No effect was executed.

**Cause.** A repair does not wait for a shard that is down and has no feed. The report had no gap for it, so the coordinator kept it in its cache.

**Fix.** If the repair stops expired requests' effects, each shard that has not finished it and may have pending effects is a gap. The pages of `effects` and the worklist keep such gaps, and are computed again once the shard responds.

**Cost.** The lists are also incomplete if the shard turns out to have no such effect.

**Limits.** A worklist that is computed after the repair's own records have expired has no such gap.

**Test.** `LateWithheldEffectTest.listsAreIncompleteUntilAShardThatWasDownHasCancelledItsEffect`.
