# A late conflict leaves a resubmitted transfer half applied

Found by the model-written reports `incident` and `journal`. It is open.

**Symptom.** A live request sets the credited field while a resubmitted transfer is between its debit and its credit. The debit stays without the credit.
The request is listed as `failed`, `resubmit` exits with 3, and the runbook's retry steps undo the debit.

**Cause.** A request is no transaction. When the conflict arises, the debit and the live write are both acknowledged, so one of them must be undone, or the credit
must land after the later write.

**Attempts.**

| option | result |
|---|---|
| Let an `add` pass the guard once its request has started | Built. The transfer is whole, but the `add` lands after a later `set`, which is wrong for a stock count, and which the documents rule out. `ResubmissionTest.countsARequestAsFailedIfItsChildFails` and `retriesAPartlyRunRequestOnceItsStepsAreUndone` failed. Reverted. |
| Drop the credit, as a superseded write | Not built. The balances are the same as now, and the request would count as `completed`. |
| Hold live writers until the request has ended | Not built. A step's writes are unknown before it runs, so every command on those keys would wait, also for delayed children. |
| Reserve the fields that the original wrote before the first step, and hold their live writers until the request ends | Not built. A step holds its key's lock until it commits, so a held writer would block the credit, and all commands on those keys would have to wait instead. The reservations would span shards and failovers. A sleep, a delayed child or a field that only the new run writes still escapes them. The balances would be those of today, since the `set` then follows the credit. |
| Let a request that has committed a write finish, and apply the later live writes again on top of it | Not built. After a `set`, the balances are those of today, but the request counts as `completed`. If the client computed that `set` from a balance without the credit, the credit is lost and no list shows it. |
| Undo the failed request with an automatic repair, bounded to its own tree | Built as a prototype: before `done`, the coordinator applied one such repair for each request with a conflict. On real processes the transfer was then absent. But the debit stayed once a live request had read it, and the runbook's retry steps broke: `--failed-ids` wrote an empty file, which `repair plan` refused, and the automatic repair's resubmission skipped the honest request as `marked`, with exit status 0. It would also run compensators without a review. Not kept. |

No fix covers every case. Once a live request has read the debit and another has set the credited field, each outcome breaks a promise: the credit lands after a later
`set`, the debit stays, or an acknowledged honest request is undone. Only holding those requests avoids that, and a sleep or a delayed child can outlast the limit of 2 s.

Two causes that needed no late write are fixed: see [the child that passed the check](resubmission-overwrites-later-child-write.md) and
[the delayed child](delayed-child-conflicts-with-earlier-write.md).

**Test.** `ResubmissionTest.appliesATransferWholeOrNotAtAllWhenALiveSetArrivesBetweenItsSteps` is expected to fail.
