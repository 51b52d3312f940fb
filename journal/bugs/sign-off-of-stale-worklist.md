# A sign-off of a stale worklist closed a repeated payout

**Found by** a model-written test of real processes.

**Symptom.** A restored child repeated a payout while its log group was partitioned from the coordinator. The operator saw `repeated: false`, reversed the payout, and signed it off with all `reviewed_` values.
The row stayed closed, and the seller unpaid. Without a fault, it also happened 28 ms after a repetition.

**Cause.** The coordinator serves its cached worklist until a group reports a change. `WorklistView` took each sign-off with a later time as having seen the repetition.

**Fix.** A sign-off stores which of its effects were repeated on the worklist that it was checked against. For any other repetition it counts as an earlier sign-off, so the row reopens. No further call waits or fails.

**Cost.** A component of `SignOff`, in schema version 8: 8 bytes for each repeated effect, up to 512 KiB for each sign-off. Earlier sign-offs keep their meaning.

**Remains.** A sign-off of over 65,536 repeated effects stores none, since a category has no size limit and each metadata checkpoint has all sign-offs. Only its time then counts.
The [stale list is not flagged](stale-worklist-is-not-flagged.md).

**Test.** `WorklistViewTest.repetitionThatTheSignedViewLackedReopensItsRow` and `signOffOfAStaleLaterWorklistReopensOnlyItsRow`. `repetitionReopensItsRowAfterASignOffOfManyRepeatedEffects` is expected to fail.
