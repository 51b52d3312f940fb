# A cached worklist is served as complete while a log group does not report

This code and its test are gone: the cache now asks each group for its version (`WorklistParts.VERSION_PATH`). **Found by** a model-written test of real processes.

**Symptom.** A log group was partitioned from the coordinator. 5 s after a child had repeated a payout there, the worklist still had `repeated: false`, and was not `incomplete`.
A row that is signed off meanwhile [reopens after the partition](sign-off-of-stale-worklist.md).

**Cause.** `PolicyControl.getWorklistVersion` uses each group's last report, however old.

**Attempt.** With `describeSilentGroups()` in the version, the test passes, and real processes give no stale answer. It is not kept: any 1 s without a report, as in an election, would discard the cached worklist,
and listings and sign-offs would wait for all groups and a new computation. That these waits and 503s break no client or test on a busy machine is not shown.

**Test.** `StaleWorklistTest` is expected to fail. It checks the version, which decides whether the cached worklist is served.
