# A revert relied on an effect that a release had replaced

**Found by** a model-written test of the unchanged product.

**Symptom.** The receiver undid a transfer of 99, and `release --changed` sent 80. The revert called the 99 `unchanged`, and asked to reverse the 80, so nothing stayed paid.

**Cause.** The replaced effect stayed a candidate of later pairings.

**Fix.** It counts as compensated, also in the records of the earlier release. No repair and no new run pairs it.
That alone let a revert restore the effect's consequence beside a row that asks to send it again, which the oracle found. So the engine keeps that consequence removed.

**Cost.** None.

**Test.** `UnknownOutcomeTest.revertDoesNotRelyOnAnEffectThatAReleaseHasReplaced`.
