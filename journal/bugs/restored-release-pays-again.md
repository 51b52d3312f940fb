# A restored cluster paid held work again, and `backup duplicates` omitted it

**Found by** a model-run tester, on real processes.

**Symptom.** A backup had a replay with held children. The original released them, and so did the restored cluster, under new ids. Those of new children were paid twice, and after one unrelated repair all were.
If the replay was still queued in the backup, `release-effects` alone paid 6 of 12 payloads twice.

**Cause.** `Fork` decided whether the original had the work from three values that say nothing about it: the time bits of a derived id, the epoch of the release, and the time of the release.

**Fix.** One rule covers held children and held emits. The original may have the work if the repair that *held* it is in the backup, and its request is in the backup or has a derived id.
Work that was already due counts from the backup, since the original may have released it at once. A child's release already names that repair, and a stored effect now does too.
The test of the epoch [had another gap](restored-revert-pays-held-child-again.md), and is gone.

**Cost.** The effects of a backup's held children wait in `backup duplicates` however late the rows are released.

**Test.** `RestoreForkTest.effectsOfTheBackupsHeldChildrenWaitAfterLaterRepairs`, without the revert.
