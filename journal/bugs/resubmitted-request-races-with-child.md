# A resubmitted request can race with its own child

Found by the model-written report `journal`, as a loosened test. This is the race of two writes; [that of a read and a write](resubmitted-read-races-with-write.md) was fixed later.

**Symptom.** A request sends a child that sets a field, and later sets that field itself. If a slow callee reversed the two writes in the resubmission,
the field ended with another value than in the first run, and the request was `completed`.

**Cause.** The plan orders whole requests with their descendants. Within one, the handler's code decides, and here it leaves the order open.

**Fix.** The footprint lists the writes to each field that several calls wrote, unless they all commute (`TreeWrites`). A step waits until the guard has the previous write.
The new run may omit that write, so the wait ends after 2 s, and the shard then starts no wait for 10 s. A write that lands after its successor is listed as
`reordered_write`, and `resubmit` exits with 3.

**Rejected fixes.** They were reasoned about, not built. Skipping each request whose calls may race loses those for which either order is right, such as two
children that increment one counter. Failing the write that comes out of order leaves them half applied.

**Cost.** `Rerun` gains `orderedWrites` in schema version 6, and `WithheldKind` gains `REORDERED_WRITE`. A shard can wait 2 s in every 12 s for writes that never come.

**Limits.** The wait for a write that another request of the tree, or a parallel call, omits can itself reverse another race, so [its timeout is listed](order-wait-ignores-program-order.md). Writes beyond the first 256 of such fields are not ordered.

**Tests.** `ResubmissionTest.repeatsTheOutcomeOfARaceBetweenARequestAndItsChild`, `listsAWriteThatIsTooLateToRepeatItsOrder` and `waitsOnlyOnceForWritesThatTheNewRunsOmit`.
`repeatsTheOutcomeOfARaceBetweenAWriteAndAReadOfItsChild` is expected to fail.
