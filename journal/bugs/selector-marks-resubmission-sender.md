# A selector marked the sender of a resubmitted request

Found by the model-written report `incident`.

**Symptom.** A second repair undid an honest resubmitted request that it excluded, or that was outside its `--service`. The request was then listed as
`parent_undone`, with exit status 0, and could never run again.

**Cause.** A client's request is resubmitted by a step with a new id and the same principal. Selectors took that step for a command. It has no root
call, so it passed `service` and `handler`, and an exclusion covers only descendants.

**Fix.** That step matches only if its id is named. The resubmitted request is selected by itself. Its exclusion also covers that step in a
containment, and descendants that start after the plan.

**Cost.** None. Closures that were saved with such a sender stay as they are.

**Test.** `ResubmissionCasesTest.doesNotMarkTheSenderOfAResubmittedRequest`, `ContainAndResubmitTest.selectsAResubmittedRequestLikeItsOriginal`.
