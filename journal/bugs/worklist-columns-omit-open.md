# The worklist's CSV and table showed a reopened row like a closed one

- **Found by** a model-written test on real processes.
- **Symptom.** Of two payouts, one was signed off before its resubmission and one after it. Both rows had a sign-off and `repeated`, although the first had to be paid again.
- **Cause.** The columns of the CSV and of `repair worklist` omitted `open`.
- **Fix.** It is the last column of both.
- **Cost.** None.
- **Test.** `SignOffTest.reopenedEffectNeedsAnotherReview`.
