# Why replays at full size removed honest requests

**Found by** model-run replays of `incident.yaml`. An early one removed 72, and its reasons were not saved. Two later ones on 223 machines removed 7 and 8, the second beside 1,446,644 reruns.

**Cause.** All 15 were live requests that had seen a forged value, and then met the failover of a starved shard, or the cutover.

| count | reason | what happened | acknowledged |
|---|---|---|---|
| 12 | `request_failed` | A callee's owner failed, so the root failed, and the client got 500. | no |
| 2 | `record_incomplete` | A callee replied early, and its owner failed before that step's record was durable. | no, although the history has the outcome `ok` |
| 1 | `still_running` | A `settle` child outlasted the drain, and the cutover aborted it. | Its sale was, and a replacement ran. |

**`request_failed`.** The client was told that the command may have run in part, or not at all, and may have repeated it. A rerun to the end would then run it twice.
A rerun up to the same failure cannot be exact: no record says how far a callee with another input would have got before its owner failed. So the removal is the only result that is certain to be a possible execution.

**`record_incomplete`.** We first read the recorded `ok` as a 200, and suspected a query's lost record. In both requests, the missing record is the last of a *command* callee, whose shard failed over 0.1 and 1.3 s after the root's last step.
That step writes nothing, so it is recorded at once, but the response waits for [the callee's confirmation](../replay-protocol.md#a-callees-last-record). Without it, the client gets 500, as
`ReplayScheduleTest.requestIsAcknowledgedOnlyWithTheLastRecordOfItsCallee` shows. We infer that from the records, since the run kept no responses. So this is the first kind, with a misleading outcome in the history.

**`still_running`.** No money is missing. The sender's `send` starts a new child in the corrected history: the fenced round added five new children, one of them in the aborted child's group.
The aborted attempt is listed as stopped, and its entry in the ledger is undone. `ReplayScheduleTest.abortedChildIsReplaced` shows the same. Both runs were verified, and no seller's money was wrong.

**Fix.** None: no acknowledged request was lost in these two runs.

**What is left.** A request whose handler catches a timeout is acknowledged, and a replay that changes it stops it as `call_interrupted`, for the second reason under `request_failed`. Neither run had one.
The history shows `ok` for the second kind of request.
