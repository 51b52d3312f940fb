# Lists lost rows before their expiry, and claimed to be complete

**Found by** a model-run tester, on real processes.

**Symptom.** A replay was applied 15 s after its plan, with a retention of 30 s. Shortly before the 410, `replayed` and `responses` were empty with `Untaint-Incomplete: false`.
`stopped` had the false reason `record_incomplete`, and `explain` gave 404.

**Cause.** Revisions are written during the trace, and steps earlier still, but only the commit's offset was tested. Few parts had a check of their own.
A wrong guess was that this lasts as long as the review. Expiry keeps all from the closure's first offset until its end is due, so revisions vanish alone only if an expiry ends exactly at the commit.
The first test missed that, until it paused before the apply. A removal's pinned writes precede the first offset, and vanish much earlier.

**Fix.** `PartCoverage` [decides for every part](../list-completeness.md). A group that may lack revisions says so, and `stopped` then invents no reason. `explain` gives 410.

**Cost.** `stopped` then also omits the requests whose reason really is `record_incomplete`, and says that it is incomplete. An explicit `to` long before the plan flags a list earlier than necessary.

**Test.** `ListCompletenessTest.noListLosesARowSilentlyWhileItsRecordsExpire` reads every part each second until the commit expires.
