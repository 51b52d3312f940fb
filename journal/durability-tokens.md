# What a command waits for between its steps

No write may be recorded, and nothing acknowledged, before the reads that it may depend on are durable. Otherwise a
crash could lose a read record, and a repair would miss the request. If every step waits for its own record, a command
of ten calls pays ten log commits in a row, although most of its steps only read.

## Options

| option | verdict |
|---|---|
| Each step waits for its record. | The first design. It stayed the rule for command handlers until [calls left early too](overlapped-reads.md). |
| A token (shard, position) travels with the request, and the writer asks each shard whether it is durable. | Not built. It costs a round trip per token after the commit, tokens pile up along a request, and any shard may have to ask any other. |
| The writer's record carries the reads that it depends on. | Not built. A field's readers would no longer be in that field's stream, so a fold would not be local to one group. |
| **A query handler answers at once, and pushes a confirmation to its caller later.** | Built. One message per peer and log acknowledgement, along connections that exist. A callee confirms its whole subtree, so a caller only counts. |

At first only query handlers answered early, because the caller knows before the call that they cannot write.

## Measurement

A command makes nine sequential reading calls to two other services and then one `add`, at 300 requests/s, open-loop.
The `script` application was patched to send the reads to its query handler or its command handler. Three alternating
runs of 3 s on one cluster, on a 32-core machine with a load average of about 27 from other work:

| reads go to | p50, ms | p99, ms |
|---|---|---|
| command handlers, one commit each | 71, 59, 41 | 132, 100, 64 |
| query handlers, with confirmations | 11, 10, 13 | 23, 53, 26 |

Unpatched, the `script` application calls only command handlers from a command, so it gains nothing. The simulator and
Tamberlo use the confirmations.

## Details that mattered

- **Where to wait.** Waiting before every resumption gives the gain back when a handler only passes a value to the next
  call. Waiting at the first write would hold the key's lock for a commit, since a step is atomic. So the handler resumes
  at once, and ends its still empty step at its first op. That included a read, because a write may follow it,
  until [reservations](overlapped-reads.md).
- **Local reads need no wait.** A read and a later write on one shard are in one stream, in order.
- **A lost confirmation aborts the call.** The handler cannot catch that: it has used values that may have no record.
- **Records are lazy.** An append starts when something waits for a record, or at the next 50 ms tick. The root's last
  record is not waited for if it holds only the outcome, which saves a commit. After a crash, an acknowledged command can
  therefore lack its outcome, but never a step with ops.
- **Deadlines.** One deadline per request would have to cover 10,000 sequential commits, sleeps, and fences on other
  shards. Each wait has its own 10 s instead, and a long call sends keep-alives. One scan every 250 ms replaces all timers.
