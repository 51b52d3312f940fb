# `repair resubmit --status` failed while another resubmission ran

**Found by** a model-written test on real processes. It was a regression of the check for reopened effects.

**Symptom.** With 2,500 open rows on the worklist, the command ended with 409 `stale_cursor`.

**Cause.** It read the worklist in pages, and any resubmission changes the version of every worklist.

**Fix.** After that 409 it reads the rows as one stream, which keeps one computation to its end.

**Cost.** The audit log lists that stream as an export.

**Second symptom.** The other resubmission also outdated each computation that took over 400 ms, since every poll brought a new version. The command then warned and exited with 3, although no effect had reopened: in 4 of 5 calls on shared cores.

**Second fix.** `AdminClient` sends one `Untaint-Call-Id` with all polls of a call. A computation that started after the first poll is current for that call. Sign-offs ignore the header.

**Rejected.** A version for each repair: any later resubmission can repeat an effect of this worklist, and a shard does not know which worklists have it.

**Remaining cost.** Each call during another resubmission still computes the worklist. A client without the header, such as the console, can still get one that is marked as outdated.

**Tests.** `WorklistSearchTest.findsAllEffectsIfWorklistIsRecomputedBetweenPages`, `AdminClientTest.sendsOneCallIdWithAllPollsOfACall`, and the tests with a call id in `VersionedSectionTest`.
