# A reviewed sign-off closed a reopened row if the counts were equal again

**Found by** a model-written test of the fixes. The fix of `sign-off-closes-reopened-row.md` was incomplete.

**Symptom.** After a review, a colleague signed off one row, and a resubmission reopened another. `repair sign-off --reviewed 3 --reviewed-open 2` closed the row that the signer had never seen.

**Cause.** The server compared only counts, and the open count is not monotonic.

**Fix.** Each category of the summary has a `digest` of its rows that are open and repeated, as each row is that opens again. The command line and the console send it back as `reviewed_digest`.

**Cost.** One more option and member. A sign-off with it also gets 409 if an open row has become repeated. The digest has 32 bits, so it misses about one change in 4 billion.

**Test.** `SignOffTest.reopenedEffectNeedsAnotherReviewAlthoughTheCountsAreEqual`.
