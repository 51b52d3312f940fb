# The retry steps undid a restored request for good

Found by the model-written report `incident`.

**Symptom.** `--failed-ids` wrote the id of a failed request that a later repair had undone and restored. The id selected the restored request, which
`--retry-failed` then skipped as `marked`, with exit status 0.

**Cause.** The list did not say that a failed request had been undone since. `--retry-failed` ran only a request that was selected by its own id and
had failed itself.

**Fix.** Rows have `undone_by_repair`, and `--failed-ids` omits those requests. A stale file loses nothing either: `--retry-failed` runs a request if
every id that selects it is that of a failed resubmitted request.

**Cost.** The list `resubmission/requests` has one more column, at its end.

**Test.** `ContainAndResubmitTest.undoesAndRetriesARequestThatFailedMidway`.
