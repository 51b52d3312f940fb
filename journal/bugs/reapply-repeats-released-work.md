# A `reapply` repeated released work without a warning

**Found by** a model-written test. A released child ran again in the past, and a payment that was signed off was held again on a worklist that called itself complete.

**Cause.** The confirmation and the flag depended on the first member, and a `reapply` often has none.

**Fix.** Partly. A `reapply` that adds a child or changes an effect needs `allow_history_gaps`, and its lists are flagged as incomplete.
A child that the lost repair had held stays held, and is no longer run in the past. A release must name its rows.
Still open: the rows are held again, so an operator can release them twice. The lost log had the only link between a new row and the released one. Ids that derive from the emit would give one, but an effect's id carries its due time.

**Test.** `LostReplayTest.reapplicationNeedsAConfirmationIfItAddsAChildOrAnEmit`, and the expected failure `reapplicationDoesNotHoldAReleasedEmitAgain`.

**Cost.** More of them wait for a person.
