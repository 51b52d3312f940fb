# Slow clients and large calls

**Problem.** Memory and connections went to whoever came first. Eight slow uploads or 16,384 idle connections excluded every other client,
and one query with 3,000 reads of 1 MB exhausted the heap.

| decision | rejected | why |
|---|---|---|
| At a limit, evict what waits for its client | Shorter timeouts; limits per address | A client can send one byte per timeout, and behind a gateway all clients have one address. |
| Pipelined requests run one at a time | Concurrent queries | Every call is a POST, and each concurrent one could leave 32 MiB unread. |
| One budget for all calls, of which a call holds at most three times what is free | Only a limit per call | 60 sleeping calls of 30 MB are each within any usable limit. |

**Measured** once each, on one shard on a loaded machine:

| load | heap | result |
|---|---|---|
| 8 unfinished uploads of 8 MB, then a write of 1 MB | 512 MiB | 200 in 0.18 s |
| 16,384 idle connections, then `/health/live`, on a shard and on a log node | 512 MiB | 200 in 0.01 s |
| 3,000 reads of 1 MB | 512 MiB | 400 in 0.34 s |

**What failed.**

- The budget was first released when the handler returned. 60 commands with outputs of 30 MB, which wait for the log, still exhausted the heap.
- 60 queries of 30 MB each blocked the event loop for 5 to 6 s, and the shard lost its lease. `TurnLimiter` ends a turn.
- After a half-close, Netty 4.2.21 removes the socket from epoll and later fails to modify it. See `PersistentRegistration`.
