# Version 2 of the step record

## Problem

Version 1 held what a removal needs: a step's operations, and the root's input. A handler could not run again, because its callees' inputs, its replies and its
seed were lost, and nothing ordered steps on different keys. The budget was 64 bytes of log per call in all, and no further commit for a client's command.

## Decisions

The rejected options were compared by reasoning, and not built.

| question | chosen | rejected |
|---|---|---|
| Outgoing calls | A 32-bit digest. A handler that runs again yields the targets. | The targets and inputs, which the callee records too. |
| Replies before a step without operations | They ride on the call's next record, and nothing waits for a last record that has only replies. | A record per step, at about 90 bytes with its indexes. Waiting costs a commit. |
| Timestamps across a restart or a split | A record reserves a second. It precedes its steps in the stream, so it needs no acknowledgement. | The reservation of ids: a peer's wrong clock would move ids into the future, where they escape selectors. |
| Timestamps across a cutover | The order is by epoch, and then by timestamp. | The highest timestamp in each status, report and commit record, and a bound for each shard that is down. |
| The code version | One record per change. | 4 bytes per call. |
| The seed | A hash of the request id and the call path. | 8 incompressible bytes per call. They would have kept `random()` unpredictable. |

## Measurement

`untaint bench --profile profiles/small.yaml`, with 3,000 commands of history and 20 s at 600 requests/s; one run each.

| build | `log_bytes_per_call` |
|---|---|
| `bc612d4` | 35.8 |
| version 2, resumption and the timelines | 68.1 |
| the same, with the log compressed | 43.8 |

In the second run, a step had 99 bytes, of which version 2 added 30: callees' inputs 10, replies and digests 7, resume points 4, outputs 2, and the timestamp and
framing 7. 8% of the steps were new, for calls without operations. Short codes for `null` and for deleted keys would have saved an estimated 3 bytes per call.
The compression made them unnecessary.

## What we got wrong

The last record of a resumable call deletes its earlier ones from the store. It named their number in three bytes, so a compromised shard could cause 100,000
deletions on a log node with one short record. That record is now padded.
