# A plan shows the counts of its first trace while its trace restarts

**Found by** the model-written report `console`.

**Symptom.** For 1-2 s after an apply stops at its maximum, or the coordinator changes, a plan that has grown shows its first counts again. The maximum is still enforced.

**Cause.** Only the first complete trace is recorded, in `Repair.Plan`. Later counts are in the coordinator's `RunControl`, which both events discard.
`ProgressMonitor.createStatus` uses the recorded counts until the new run completes a round.

**Not fixed.** A new coordinator would need the latest counts in the metadata log, which changes a stored format. No fix was attempted.

**Tests.** Both cases of `PlanCountsTest` are expected failures.
