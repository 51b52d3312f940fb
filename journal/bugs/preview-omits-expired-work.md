# A preview omitted the expired work that a plan discards

**Found by** a model-run tester, on real processes.

| symptom | cause | fix |
|---|---|---|
| `repair preview`, `report`, `--json` and `export` had no dropped child or cancelled effect of an expired request. | Only `repair plan` read `expired-work`. | All read it. |
| The Apply dialog did not count them. | It read only the summary. | It reads the list. |
| `repair revert` restored neither, and exited with 0. | Their requests are in no closure. | It warns, and exits with 3. |
| A plan's list was called complete while a shard was down. | The headers were sent before the shards were asked. | The rows are spooled first. |

**Cost.** These commands and the dialog ask each shard for its expired work, which takes 6 s if one is down. The dialog loads the whole list.

**Tests.** `RetentionTest.planListsTheWaitingChildOfAnExpiredRequest`, and the console's `retention.test.js`.
