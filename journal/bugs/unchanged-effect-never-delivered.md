# A resubmit closed the row of an effect that was never delivered

**Found by** a model-written test of the unchanged product.

**Symptom.** A removal listed an email as `unknown`. The resubmit made it `unchanged`, never sent it, and closed its row.

**Cause.** A pair with an equal payload settled the earlier row, although the effect was abandoned.

**Fix.** A row is open while its outcome is unknown, on the last worklist that lists it. Such an `unchanged` effect gets a row, whose release attempts it under its own id. Its pairing does not expire.
Attempting it again at the commit was rejected: a repair starts no effect, and a person may have acted on the row.

**Cost.** One store entry or two for each such effect, until its outcome is recorded.

**Test.** `HeldWorklistTest.effectWithoutARecordedSuccessKeepsAnOpenRowUntilItsOutcomeIsKnown`, `UnknownOutcomeTest.unchangedEffectIsReleasedUnderItsOwnId`.
