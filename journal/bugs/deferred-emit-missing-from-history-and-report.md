# A deferred emit was missing from the history, and a repair did not cancel it

**Found by** a model-written check of a record of clients' requests.

**Symptom.** An acknowledged new run had no emit in `/v1/history`, and later one in a step with the call path `"-2"`. If a repair undid the request before the emit's decision, `effects` lacked it,
the worklist had it although it was never attempted, and a resubmission did not execute it. `max_held` did not count it.

**Cause.** The history, the repairs and the containments saw only ops, and a deferred emit became one only when it was released.

**Fix.** A step records where its deferred emits were, and the export has them there. A shard finishes a repair only after it has resolved the undecided emits of members: as `cancelled`, or as `unknown`
if an accepted loss may include an attempt. Overdue ones count as held.

**A rejected design.** Such an emit cannot count like any other cancelled effect, since it may be `pay 80` in place of an executed `pay 88`. A resubmission or a third run would then pay again.
So a resubmitted request defers the emit that replaces it, and a later run does not know it.

**Cost.** A flag and a list in the details of such a step. A repair waits for one lookup of each request with deferred emits.

**Limits.** A plan omits an emit that has no decision yet. The export also has a deferred emit that then goes on a worklist.

**Left open.** A repair does not wait for a shard that is down and has no feed, and the tracer does not see deferred emits. Cancelling the emit after `done` was tried, and fails the
simulator's check that no status follows `done` (P5). By the code, a resubmission that has read the statuses by then would take the emit for attempted, and never execute it. Schedules with a resubmission during the outage
did not show that loss; a resubmission first waits for every shard. Such a shard therefore still lists the emit. `shardThatWasDownDuringTheRepairCancelsItsEmit` is an expected failure.

**Tests.** `DeferredEffectsTest`, `HistoryJsonTest`. `IdempotencyInvariant` now rejects a deferred emit that is listed without a reason.
