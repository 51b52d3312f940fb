# Selections miscounted resubmitted requests

Found by the model-written report `incident`.

**Symptom.** `/v1/selections` counted 0 where the plan marked 1, for the id of an original, and 2 where it marked 0, with the original excluded.

**Cause.** Unlike the tracer, the resolver did not follow an undone request to its replacement, and it counted the step that sends one.

**Fix.** A named id that is undone leads to a search of its principal's requests, as in the tracer. If an excluded request is undone, the log groups
evaluate the resolved selector, which removes its replacements.

**Cost.** Those two searches, only in those cases.

**Test.** `ContainAndResubmitTest.selectsAResubmittedRequestLikeItsOriginal`.
