# The command line overlooked a row that a resubmission had reopened

- **Found by** a model-written test on real processes.
- **Symptom:** A resubmission repeated a payout that was reversed and signed off, and `repair resubmit` exited with 0. `repair sign-off` with the count of an earlier review then closed that row too.
- **Cause:** The command sent only the reviewed total, which a reopened row does not change. `resubmit` took each repeated effect as settled.
- **Fix:** `repair worklist` also prints `--reviewed-open N`, which the server already checked for the console. Once it is done and has repeated an effect, `resubmit` counts the repair's open rows that have a sign-off, and exits with 3 if there are any.
  `sign-off-at-equal-counts.md` and `resubmit-misses-other-worklist.md` complete it.
- **Cost:** `resubmit` then waits for the worklist, and reads its open rows.
- **Test:** `SignOffTest.reopenedEffectNeedsAnotherReview`.
