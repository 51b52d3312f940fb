# A reconciler's booking was lost

**Found by** model-written tests.

**Symptom.** A removal undid an earlier repair's reconciler. And if a reconciler's child failed, its effect's row still said that the difference was booked.

**Cause.** Each `add` to a field that has lost an operation counts as a different observation, and only selectors exempted reconcilers. Nothing but the process log had a child's failure.

**Fix.** The tracer and the engine exempt a reconciler from that rule. If its `add` does not apply to the clean value, the tracer's repair is refused, and the engine's lists it as undone.
A failed descendant writes `ReconcilerChildFailed` with its last step, which is a `reconciliation_failed` row. A replay stops such a request instead of rerunning it, since a person may have booked its amount.
The row has the child's id. The effect's would need a field in every descendant, and would not say which of several bookings has failed.

**What remains.** A descendant that a later repair removes, or that fails only in a later replay, is in that repair's `undone` or `responses`, but has no row.

**Cost.** A new record. The tracer reads one more record for each step that updates a field with a lost operation.

**Tests.** `MissedBookingTest.removalOfAnOperationKeepsALaterReconciler` and `failedChildOfAReconcilerIsListed`.
