# An external request that a rerun no longer made was on no list

**Found by** a model-run tester, on real processes.

**Symptom.** A forged rate was sent with `callExternal`. With the right rate the rerun skipped the call, and `external-calls` was empty.

**Cause.** The scan visited only removed requests.

**Fix.** It also visits each revised call of a kept request, and lists a request unless the rerun has the step that follows it in the original. A callee that is no longer called has no step, so all its requests are listed.

**Cost.** One lookup of the request's records for each rerun call.

**Tests.** `ListExportsTest.listsAnExternalCallThatARerunOmits`, `ReplayExplanationTest.listsOnlyTheExternalCallsThatARerunAndItsCalleeOmit`.
