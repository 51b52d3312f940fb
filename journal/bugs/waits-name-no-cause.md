# `blocked_on` was empty, or named the wrong cause

**Found by** a model that used the console in a browser, and by a model's reading of this journal.

| symptom | cause | fix |
|---|---|---|
| The Apply dialog and `repair preview` waited without a word while a shard was down. | An apply that stops restarts its replay, whose reruns need the shard. A `planned` repair counted as idle, so it had no `blocked_on`. | A plan has `blocked_on` if its round, or the repair before it, has made no progress for 5 s. The dialog and the command show it, and continue when the shard is back. |
| A wait for a deployment named only the processes that had the handler. | It listed those whose code differs from the one that had failed. | It first names those that lack the code. |
| A compensator that waited for `release-effects` showed only its shard. | The coordinator did not add its own policy. | `blocked_on` has `release-effects` too. The shard does not report whether a compensator is due, so the text says "if". |

A 503 for the waiting preview was rejected: a large plan can stall for 5 s in a failover, and every script that waits for a summary would then fail.

**Tests.** `ReplayDeploymentTest.planNamesTheShardForWhichItsPreviewWaits` and `waitsForOneOutdatedProcessHoweverLongItRuns`, `BackupTest`, `replay.test.js`.
