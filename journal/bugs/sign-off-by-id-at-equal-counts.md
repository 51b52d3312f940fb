# An undone repetition offset a new one in a sign-off by id

**Found by** a model-written test of real processes.

**Symptom.** The operator listed a receipt as `repeated` and a payout as not, and reversed the payout. Meanwhile a child repeated the payout, and a second repair undid the receipt's repetition.
A sign-off of both ids with `--reviewed-repeated 1` closed the payout.

**Cause.** A count does not say which of the ids were repeated.

**Fix.** It confirms repetitions only if it is the number of the ids, and all of them are repeated.

**Cost.** Repeated rows need their own sign-off.

**Test.** `WorklistViewTest.undoneRepetitionDoesNotOffsetANewOne`.
