# A sign-off made while the restored request ran was never reopened

**Found by** a model-written test of the fixes.

**Symptom.** A resubmitted order's child pays after 12 s. Meanwhile a person reverses the first payout and signs it off. The child repeats the payout, the row stays closed, and the seller is unpaid.

**Cause.** The worklist looked for the repeating step at the offset before its `Withheld` record. Offsets are byte positions, so it found none, and took the time of the request's id.

**Fix.** `WorklistParts` takes the request's last step before the record, from the index by request.

**Cost.** One index lookup for each repetition, whenever a worklist is computed.

**Test.** `UndoneWithheldEffectTest.repetitionReopensAnEffectThatWasSignedOffWhileItsRequestRan`.
