# No list has the steps of a replay's new callee (open)

**Found by** a model-run developer, as a limit of [another fix](searches-omitted-new-children.md).

**Symptom.** `find request` names such a call under `new_calls`, and its key's history under `added_calls`, but neither has its reads and writes.

**Cause.** Only a revision has them, and no index leads from a request to a revision.

**No fix was tried.** The lookup could follow the targets of `new_calls` across the log groups. `explain` reads all revisions instead, which is too slow for every view of a request.

**Test.** `ReplayExplanationTest.requestHasTheStepsOfACalleeThatAReplayHasAdded`, expected to fail.
