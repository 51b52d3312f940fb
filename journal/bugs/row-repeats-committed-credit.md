# A row asked again for a credit that a failed consequence had committed

**Found by** a model tester, on real processes. It was a regression of `1403798c`, the [third fix](failed-redelivery-counts-as-restored.md) of these rows.

**Symptom.** A consequence commits its credit, and then fails in a call: live, before a removal, a 409 and a revert, or only in a replay.
It had an open `missing_consequence` row, so the operator sent it again, and the balance was 160 instead of 80.

**Cause.** `MissingConsequences` knew two states, succeeded and missing. A command that fails keeps its earlier steps.

**Fix.** A row asks for a message only if no write of any delivery can stand. A delivery that is not removed, and is unfinished or fails after its first step, gives the row the status `uncertain_consequence`.
The number of steps decides, since the group that lists the row cannot see a callee's writes in another group. A sign-off names such rows by id, so a change of status opens none, but [each such delivery does](signed-row-ignores-partial-redelivery.md).

Omitting the row was rejected: a message whose only delivery fails in a replay, before its credit, would be lost unlisted.

**Cost.** A person checks such a row even if the earlier steps have only read.

**Tests.** `RedeliveryTest.restoredFailureMakesTheRowUncertainIfItHasCommittedAStep` and `failureInAReplayMakesTheRowUncertainIfItKeepsAStep`.
In random runs, `MissingConsequenceInvariant` reports a `missing_consequence` whose delivery has a write in the oracle's history.
