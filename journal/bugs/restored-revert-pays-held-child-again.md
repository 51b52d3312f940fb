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

**What remains,** by the code.

- The revert of a descendant of the backup's work loses the original's start time. If that descendant's sender ran after the release, as a late recurring job does, its effects do not wait.
- A removal without a revert reports a held child as `cancelled`, although the original may have released it.

**Test.** `RestoreForkTest.effectsOfTheBackupsHeldChildrenWaitAfterLaterRepairs`, and `ForkTest.releasedWorkHasADuplicateIfItsRequestAndDueTimePrecedeTheRelease`.
