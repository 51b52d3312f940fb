# A sign-off by id accepted an unseen repetition of an `undone_effect` row

**Found by** a model-written test of real processes.

**Symptom.** A second repair listed a reservation as `undone_effect`, and the operator reversed it. Meanwhile a restored child repeated it.
`repair sign-off --effect-id` succeeded, and the reversed reservation was open on no worklist.

**Cause.** Only an open, repeated row needed `reviewed_repeated`, but the repetition itself closes an `undone_effect` row that has no sign-off.

**Fix.** A repeated row without a sign-off needs it too.

**Cost.** A script that adds the first note to such a row needs `--reviewed-repeated`. The row stays closed after the 409, whose message says to execute the effect.

**Test.** `WorklistViewTest.signOffByIdMustConfirmARowThatItsRepetitionHasClosed`.
