# `repair resubmit --status` failed while another resubmission ran

**Found by** a model-written test on real processes. It was a regression of the check for reopened effects.

**Symptom.** With 2,500 open rows on the worklist, the command ended with 409 `stale_cursor`.

**Cause.** It read the worklist in pages, and any resubmission changes the version of every worklist.

**Fix.** After that 409 it reads the rows as one stream, which keeps one computation to its end.

**Cost.** The audit log lists that stream as an export.

**Not covered.** The other resubmission also outdates a computation that takes over 400 ms. The command then warns and exits with 3, although no effect has reopened: in 4 of 5 calls on shared cores.

**Open.** If the version changes during two computations in a row, the worklist is marked as outdated, so the command warns and exits with 3. A fix needs a version that ignores unrelated resubmissions, and was not attempted.

**Tests.** `WorklistSearchTest.findsAllEffectsIfWorklistIsRecomputedBetweenPages`. `RepeatedEffectsTest.worklistVersionIgnoresAnUnrelatedResubmission` is expected to fail. It shows the cause; the exit code depends on timing, and has no test.
