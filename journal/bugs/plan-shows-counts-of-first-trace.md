# A plan shows the counts of its first trace while its trace restarts

**Found by** the model-written report `console`.

**Symptom.** For 1-2 s after an apply stops at its maximum, or the coordinator changes, a plan that has grown shows its first counts again. The maximum is still enforced.

**Cause.** Only the first complete trace is recorded, in `Repair.Plan`. Later counts are in the coordinator's `RunControl`, which both events discard.
`ProgressMonitor.createStatus` uses the recorded counts until the new run completes a round.

**Fix.** The coordinator records a plan's counts whenever a round changes them, and before it stops an apply. The status shows only recorded counts. `planned_requests` stays the first count.

**Cost.** One optional component in `Repair.Plan`. At most one entry in the metadata log for each round of a growing plan.

**Tests.** `PlanCountsTest`.
