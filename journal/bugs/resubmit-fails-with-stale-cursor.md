# `repair resubmit --status` failed while another resubmission ran

**Found by** a model-written test on real processes. It was a regression of the check for reopened effects.

**Symptom.** With 2,500 open rows on the worklist, the command ended with 409 `stale_cursor`.

**Cause.** It read the worklist in pages, and any resubmission changes the version of every worklist.

**Fix.** After that 409 it reads the rows as one stream, which keeps one computation to its end.

**Cost.** The audit log lists that stream as an export.

**Not covered.** The other resubmission also outdates a computation that takes over 400 ms. The command then warns and exits with 3, although no effect has reopened: in 4 of 5 calls on shared cores.

**Test.** `WorklistSearchTest.findsAllEffectsIfWorklistIsRecomputedBetweenPages`.
