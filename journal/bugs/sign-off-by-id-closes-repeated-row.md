# A sign-off by effect id closed a payout that was repeated after the review

**Found by** a model-written test of real processes.

**Symptom.** The operator listed a payout as not `repeated`, and reversed it. Meanwhile a restored child repeated it. `repair sign-off --effect-id` then closed the row, and the seller was unpaid.

**Cause.** A sign-off by id did not say what its signer had seen.

**Fix.** If one of its rows is open and repeated, it gets 409 unless `reviewed_repeated` is the number of its repeated rows. The command line has `--reviewed-repeated`, and the console sends the value of the displayed row.
The check was then extended to [closed rows](sign-off-by-id-of-suspended-row.md) and to [equal counts](sign-off-by-id-at-equal-counts.md).

**Cost.** A script that signs off a repeated row by id needs the option.

**Test.** `WorklistViewTest.signOffByIdMustConfirmItsOpenRepeatedEffects`.
