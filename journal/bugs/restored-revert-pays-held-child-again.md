# A restored cluster paid a held child again after a removal and its revert

**Found by** a model-run tester, on real processes.

**Symptom.** A backup had 6 held children, which the original then released. The restored cluster removed their requests, reverted that, and released the revert's rows. All 6 were paid again under new ids, and `backup duplicates` was empty.

**Cause.** `Fork` assumed that the original had held work only if the repair that held it was in the backup. A revert holds the same child anew, in a later epoch.
This was the second gap of that test, after [the epoch of the release](restored-release-pays-again.md).

**Fix.** `Fork` no longer reads an epoch. The original may have done any child or emit that a repair adds, if its request and its due time precede the release. For a derived id, the time of the send or emit stands for the request's.
That also covers a replay that the operator runs in both clusters. A released effect no longer stores the epoch that held it.

Carrying the first epoch through each removal, revert and resubmit was rejected: it needs a new field in several records, and misses the same replay in both clusters.

**Cost.** Whenever a repair of a restored cluster adds work that is already due to a request from before the release, its effects also wait in `backup duplicates`. That holds even if only the restored cluster has seen the request.
A repair that removes such an effect reports it as `unknown`.

**Test.** `RestoreForkTest.effectsOfTheBackupsHeldChildrenWaitAfterLaterRepairs`, and `ForkTest.releasedWorkHasADuplicateIfItsRequestAndDueTimePrecedeTheRelease`.

## What is left

A recurring job resumes late, so after the release it still runs periods that the original has run. A removal drops its next period, and the revert adds that without the original's start time.
Its sender was sent after the release, so its effects do not wait. In a model-written test, the restored cluster paid two such periods. Compare a restored job's periods with the receiver's records before you release them.

| option | verdict |
|---|---|
| Assume that all of a repair's work is late by the fork's duration | Tried. It holds the work of requests that the original never had, which fails two cases of `ForkTest`. By the code, it misses a job that an outage has delayed. |
| Carry the start time through the replay | Not built. The revert runs overdue periods as new children, so each binding, delivery and held emit would need it, and `FeedItem.Delivery` is positional. |

`DivergedClusterTest.lateRecurringJobRepeatsNoPayoutAfterItsRemovalIsReverted` is expected to fail.
