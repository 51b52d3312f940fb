# A `reapply` repeated released work without a warning

**Found by** a model-written test. A released child ran again in the past, and a payment that was signed off was held again on a worklist that called itself complete.

**Cause.** The confirmation and the flag depended on the first member, and a `reapply` often has none.

**Fix.** Partly. A `reapply` that adds a child or changes an effect needs `allow_history_gaps`, and its lists are flagged as incomplete.
After that confirmation, the child still counts twice, and the row is still open. The lost log had the only link between the new child or emit and the released one.

**Test.** `LostReplayTest.reapplicationNeedsAConfirmationIfItAddsAChildOrAnEmit`.

**Cost.** More of them wait for a person.
