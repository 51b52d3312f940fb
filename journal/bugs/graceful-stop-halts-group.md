# With a zone down, a graceful stop halted a log group

- **Found by** a model-run tester: SIGTERM to a log node that was starting, or whose disk was full, while the third replica was down.
- **Symptom.** The next start waited "for both other replicas, since this disk may be stale", so the group was down until the zone was back.
- **Cause.** A stop got a [witness](../health.md#a-witness-of-a-graceful-stop) only while a Ratis session ran at its vote floor. A start spends the earlier token long before that.
- **Fix.** A stop now passes on whatever proof its run has. The same mistake had more forms:

  | state at the stop | now |
  |---|---|
  | The token is not redeemed yet | No new token, so the old one stays valid. A lock keeps a redemption from discarding a new token. |
  | It is redeemed, but the witness is not caught up | The earlier record, with a new token. |
  | Below the vote floor | The record also has that floor, so the next start continues as after a pause. |
  | The disk has no free block | The file is allocated at the start, and overwritten in place. |
  | The process has no shutdown hook yet | A log node installs it first, and the hook waits for the start to end. |
  | The witness's reply was lost | The witness exchanges the token for one that only this run knows, so the request can be repeated. |

- **Rejected.** Recording a token whose deposit has timed out: it could reach the witness after a later run has begun, and then confirm the disk from before that run.
- **Cost.** `stop-record` has 16 more bytes, and the shorter one still reads. A stop during a start waits for that start's ports, and for up to 2.5 s for a peer that does not respond.
- **Tests.** `GracefulStopTest`. The hook and the lost reply have none.

## A crash still needs both peers

Replica A restarts after a crash, W runs, and C is down. Compare two pasts:

1. C failed, and later A crashed.
2. W was cut off, and A and C elected a leader and acknowledged writes. Then C failed, A's disk was restored from a snapshot of before that election, and W was reconnected.

A's disk and W's state can be the same in both. In the second, a start with W alone loses acknowledged writes. So no rule that reads only A's disk and W can admit A. What is left needs more than that:

| option | why it is not built |
|---|---|
| A and W agree that C counts again only with W's consent | The group would then stop if C returns while W is cut off, although a majority runs. That trades this outage for another. |
| A keeps its bounds in shared memory, which no snapshot restores, with a token at both peers | It would cover a killed process, but not a machine's crash. Every acknowledgement and vote would depend on a file outside the data directory. |
| Trust the disk after a crash | One restored volume could then lose acknowledged writes. |

`SpareTest.peerThatCrashesBeforeTheReplacementJoinsAgain` is expected to fail.
