# A `reapply` repeated released work without a warning

**Found by** a model-written test. A released child ran again in the past, and a payment that was signed off was held again on a worklist that called itself complete.

**Cause.** The confirmation and the flag depended on the first member, and a `reapply` often has none.

**Fix.** Partly. A `reapply` that adds a child or changes an effect needs `allow_history_gaps`, and its lists are flagged as incomplete.
A child that the lost repair had held stays held, and is no longer run in the past. A release must name its rows.
That guard looked at the repair's mode, and only in a release. On real processes, `apply --release-held` of the `reapply` still paid 80 twice, and so did `release --all` after the resubmit that replaces a cancelled one.
Now it follows from the finding `HISTORY_GAPS` in the repair's counts: such a repair does not commit with `release_held`, and its rows are released only by their ids.

Still open: the rows are held again, and only their receiver can tell which were executed.
The lost log had the only link between a new row and the released one. Ids that derive from the emit would give one, but an effect's id carries its due time.
A digest of each released row in the metadata group would not say whether it was executed, and is lost with group 0.
With group 0 and the store lost, the surviving state is the same whether or not the row was released, so only a person can decide. A surviving store has the release, but [adopting it](accept-loss-gives-up-stored-writes.md) across a lost repair was not tried.

## Repairs from before the loss

**Found by** a model-run tester from the code, and the second row by a model that looked for the same mistake. Tests reproduced both.

| symptom | cause | fix |
|---|---|---|
| `release --all` ran a held child again under a new id, if only its release was lost. | A repair that was done before the loss has no finding `HISTORY_GAPS`. | `WorklistEndpoints.mayHaveLostRelease` also holds for a repair that was created before any accepted loss, or was adopted. |
| After `apply --release-held`, a payout and a child ran twice without any operator. | The log kept the commit and lost the sweep, so the shard released them again under new ids. | A sweep that follows the loss of its stream holds them: `RepairFollower.releasesHeldWork`. |
| A release by id paid twice, and nothing on the row warned of that. | Only the bulk release was refused. | Such a row has `may_have_other_id`, and its release gets 409 without `executed: false`. |

So an unknown outcome is now treated as one: only a person's wrong statement repeats the work.

**Test.** `LostReplayTest.reapplicationNeedsAConfirmationIfItAddsAChildOrAnEmit` and `reapplicationIsNotAppliedTogetherWithARelease`, and the expected failure `reapplicationDoesNotHoldAReleasedEmitAgain`.
`LostReleaseTest`, and `AcceptLossTest.twoLostDisksStopTheClusterUntilTheLossIsAccepted`.

**Cost.** More of them wait for a person. Any repair that starts before a loss releases at most 10,000 rows per call, even if nothing was released before. That includes repairs that were done before it.
