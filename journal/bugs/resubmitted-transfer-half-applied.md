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
| Undo the failed request with an automatic repair, bounded to its own tree | Not built, and the one left to try. It would commit a repair and run compensators without a review, and cannot help once a live request has read the debit. |

Two causes that needed no late write are fixed: see [the child that passed the check](resubmission-overwrites-later-child-write.md) and
[the delayed child](delayed-child-conflicts-with-earlier-write.md).

**Test.** `ResubmissionTest.appliesATransferWholeOrNotAtAllWhenALiveSetArrivesBetweenItsSteps` is expected to fail.
