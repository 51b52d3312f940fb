# A `reapply` repeated released work without a warning

**Found by** a model-written test. A released child ran again in the past, and a payment that was signed off was held again on a worklist that called itself complete.

**Cause.** The confirmation and the flag depended on the first member, and a `reapply` often has none.

**Fix.** Partly. A `reapply` that adds a child or changes an effect needs `allow_history_gaps`, and its lists are flagged as incomplete.
A child that the lost repair had held stays held, and is no longer run in the past. A release must name its rows.
That guard looked at the repair's mode, and only in a release. On real processes, `apply --release-held` of the `reapply` still paid 80 twice, and so did `release --all` after the resubmit that replaces a cancelled one.
Now it follows from the finding `HISTORY_GAPS` in the repair's counts: such a repair does not commit with `release_held`, and its rows are released only by their ids.

Still open: the rows are held again, so an operator can release them twice by their ids.
The lost log had the only link between a new row and the released one. Ids that derive from the emit would give one, but an effect's id carries its due time.
A digest of each released row in the metadata group would not say whether it was executed, and is lost with group 0.
With group 0 and the store lost, the surviving state is the same whether or not the row was released, so only a person can decide. A surviving store has the release, but [adopting it](accept-loss-gives-up-stored-writes.md) across a lost repair was not tried.

A model-run tester also read that a repair which was done before the loss has no such finding. If only its release is lost, `release --all` can run a held child again under a new id. That was neither reproduced nor fixed.
`WorklistEndpoints.submitRelease` could require the ids whenever the repair precedes the worklist's loss time.

**Test.** `LostReplayTest.reapplicationNeedsAConfirmationIfItAddsAChildOrAnEmit` and `reapplicationIsNotAppliedTogetherWithARelease`, and the expected failure `reapplicationDoesNotHoldAReleasedEmitAgain`.

**Cost.** More of them wait for a person. Any repair that starts before a loss releases at most 10,000 rows per call, even if nothing was released before.
