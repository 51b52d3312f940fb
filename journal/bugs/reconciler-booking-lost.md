# A reconciler's booking was lost

**Found by** model-written tests.

**Symptom.** A removal undid an earlier repair's reconciler. And if a reconciler's child failed, its effect's row still said that the difference was booked.

**Cause.** Each `add` to a field that has lost an operation counts as a different observation, and only selectors exempted reconcilers. Nothing but the process log had a child's failure.

**Fix.** The tracer and the engine exempt a reconciler from that rule. If its `add` does not apply to the clean value, the tracer's repair is refused, and the engine's lists it as undone.
A failed descendant writes `ReconcilerChildFailed` with its last step, which is a `reconciliation_failed` row. A replay stops such a request instead of rerunning it, since a person may have booked its amount.
The row has the child's id. The effect's would need a field in every descendant, and would not say which of several bookings has failed.

**A later repair.** A descendant that a later repair removed, or that failed only in a later replay, had no row. Now `MissingBookings` derives each request's state in each epoch from its steps, its revisions and the closures.
It has a row wherever it loses its booking, and an event wherever it regains it, which closes the row or reopens a signed one. A record at the sweep was rejected: shards get fields from a feed, and no requests.
A request that a selector matches, that is no longer sent, or whose sender is removed too has no row, since a person would book twice. A group retains an open row before its request expires.

**One amount twice.** A model-run tester checked that the booked amount and the open rows add up to the reconciler's amount. After random repairs, about a tenth of 150 keys had too much, in two ways.
First, a child failed when it first ran, and a removal then undid its sender: both had an open row, since `ReconcilerChildFailed` was outside the derived states. It is now its request's first row, and the same events close it.
Second, a removal undid a child, and a later replay reran its sender, which booked the amount itself. The child was undone already, so no closure has it as unsent. At first the rows only got a warning, since a fix seemed to need a join across groups.
It does not: the rerun sender binds its removed child too, so the child's own group has a revision with that binding. `MissingBookings` now reads it, also in the data of earlier builds.
A row also asked for the old amount if the sender now sends another. It is now listed again, with the new input. A signed row then stayed closed, so both amounts were booked, as a model-run tester showed. It now opens again.
`MissedBookingTest` has `rowOfAFailedChildIsClosedWhileItsSenderIsUndone`, `rowOfAnUndoneChildIsClosedOnceItsSenderBooksDirectly` and `rowOfAnUndoneChildFollowsTheAmountThatItsSenderSends`.

**What remains.** A closed row of a first failure opens again if an expiry separates its record from the request's first step. The row of a restored request ends with that request's records, also if it had reopened.

**Cost.** A new record. The tracer reads one more record for each step that updates a field with a lost operation. From a cluster's second repair on, a worklist and the expiry read all reconcilers' steps.

**Tests.** `MissedBookingTest.removalOfAnOperationKeepsALaterReconciler`, `failedChildOfAReconcilerIsListed` and `childOfAReconcilerThatALaterRepairTakesAwayIsListedUntilItIsRestored`.
`BookingInvariant` checks random runs, but 60 seeds missed a planted bug: their reconcilers' children only add. The seeds of `MissingBookingTest` catch it.
