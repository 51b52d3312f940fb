# After a replay, `exposed` can list a query whose `at_least` did not differ (open)

**Found by** the model-written report `journal`.

**Symptom.** A balance is 150 instead of 100. A query checks `atLeast(0)`, another write follows, and a replay lists the query. A removal does not.

**Cause.** A revision has the positions at which a field was wrong, but only its last clean value.

**No fix was built.** Two were designed:

| option | obstacle |
|---|---|
| The report folds the corrected history | It would repeat the engine's fold: moved steps, earlier repairs' revisions and operations. |
| A revision stores each change of clean minus real, and the report reads the real value | A revision is encoded again at each change, so a hot counter needs a bound, beyond which the list errs as now. Earlier repairs have no such data. |

The second is the one to try. No query is missing from the list.

**Test.** `ListCompletenessTest.exposedOfAReplayLacksAQueryWhoseCheckHasTheSameResult`, expected to fail.
