# Child requests that wait

## Problem

A graceful restart of a callee left 300 children with 300 debits and 91 credits. A child's call failed like a client's, and nothing repeated it.
A child for a handler that its receiver lacked so far was dropped. And 503 could follow a committed step, so a client that retried it debited twice.

## 503 or 500

Each call counts its steps with outputs, and its command callees that have not reported the opposite. With a count of 0, a timeout is `unavailable`,
and otherwise `outcome_unknown`. The transport does not say whether a lost message had left the process, so by itself this made every command for
a stopped shard a 500. After one failure, a command is therefore sent only once the shard has answered a probe, and gets 503 otherwise.

A step's header has three bits for its outcome, and all were assigned. The last code had never been stored, and now announces an extra byte.

## Options for a child's calls

[Resumption](resumption.md) has since replaced the chosen one.

| option | verdict |
|---|---|
| Probe before each call, as resubmission did | The call that is in flight when the callee exits, or when a connection breaks, is still lost. |
| A durable marker per call | Also tells after a crash whether the call ran, but needs a record, a table and an expiry per call, and still cannot finish a call that the crash cut in two. |
| **Deduplicate in the callee's memory** | Chosen. It is exact for everything except a crash in mid-call, which is listed. |

The first two were not built. The chosen one costs a round trip before a call if the callee has not answered a sync for 250 ms, and one sync per 200 ms and
pair of busy shards. Children also gave up the overlap of read commits, since a lost confirmation fails a call. Neither cost has been measured.
The restart above now ends with 300 credits.

## What we got wrong

- A marker had an outcome only for a child with one step, so a crash made finished children look interrupted. Their last step now adds one.
- A closing session reported its children as interrupted, although their last step could still commit. An invariant found it: a child is listed if and only if it has not finished.
- The same invariant found, in 2 of 3,000 seeds, children that were reported as finished before that was durable.
