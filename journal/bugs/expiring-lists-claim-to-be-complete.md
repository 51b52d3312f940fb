# Lists lost rows before their expiry, and claimed to be complete

**Found by** a model-run tester, on real processes.

**Symptom.** A replay was applied 15 s after its plan, with a retention of 30 s. For 15 s, `replayed`, `responses` and `pinned-writes` were empty with `Untaint-Incomplete: false`.
`stopped` had the false reason `record_incomplete`, and `explain` gave 404.

**Cause.** Revisions are written during the trace, and steps earlier still, but only the commit's offset was tested. Three of 23 parts had a check of their own.

**Fix.** `PartCoverage` [decides for every part](../list-completeness.md). A group that may lack revisions says so, and `stopped` then invents no reason. `explain` gives 410.

**Cost.** `stopped` then also omits the requests whose reason really is `record_incomplete`, and says that it is incomplete. An explicit `to` long before the plan flags a list earlier than necessary.

**Test.** `ListCompletenessTest.noListLosesARowSilentlyWhileItsRecordsExpire` reads every part each second until the commit expires.
