# An add in a failed step counted as a get

- **Found by** the model-written report `exact`: one forged `add` undid 10 paid orders whose callee had added to the counter, and then failed.
- **Cause.** A failed step keeps only reads, and `getObservations` turned every `add` into a `get`.
- **Fix.** `Observations` turns it into `at_least` reads of the value before the step, which hold exactly when the add applies. An `at_least` after an add is shifted by the sum.
  Dropping the add would have missed a forgery without which it does not apply.
- **Cost.** A bit in the header of a stored `at_least`, which is 0 in older data, marks it as implicit. `GET /v1/history` omits those.
- **Test.** `FailedStepTest.failedStepObservesOnlyThatItsAddAppliesAndTheResultOfItsAtLeast`.
