# A repair committed without a confirmation or a bound, or with a pin of no field

All were found by model-written tests on real processes, the first also by seed 91019350.

| how it showed | cause | fix | test |
|---|---|---|---|
| A repair marked a request that an earlier replay had removed, and kept its pinned write without `keep_pinned_writes`. | The tracer skipped removed requests, and the engine counted only revisions. | Both count the pinned writes of every marked step. The oracle no longer exempts removed requests. | `ReplayCaseTest.markingARemovedRequestWithAPinnedWriteNeedsAConfirmation` |
| `--max-reruns 10` removed 150 honest requests that the plan did not have. | A missing bound counted as none. | It follows from the plan, with the default margin. | `ApplyBoundTest` |
| `--pin a/x,a/y` pinned neither field. | Only the service was checked. | A separator before a service's name is refused. | `ReplayCommandTest` |

- **Cost.** A second repair that selects the same requests needs the confirmation again.
- **Left.** A misspelt field is not refused: no index lists a service's field names, a scan of the history has no bound, and a pin may precede the first write. The plan warns of each pin that no removed request writes.
