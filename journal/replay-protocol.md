# A replay as a repair

A replay must keep the promises of a removal, under the same faults. Unlike a closure, its result can shrink, needs the services' code, and is as large as the replayed
history. Each of those breaks an assumption of the removal's protocol. Options without numbers were rejected by reasoning, and not built.

## Where the result is stored

| option | verdict |
|---|---|
| Compute it again after a failover, as for a removal | That would run handlers after the commit, perhaps of another version, while shards wait for their feeds. A later repair needs the corrected history too. |
| In the group's state, beside the members | Checkpoints, moves, splits and expiry would each need a second path, for gigabytes. |
| As records in the stream of each key's shard | Chosen: all four carry it unchanged. It costs one more commit in the fence, and a replay waits for a shard that is down. |

Feeds are read from those records, and not from the engine. That sends each clean value to its shard twice. In return, the code that runs after a failover also runs in every replay.

The first design restarted nothing but a failed leader's engine. But its peers hold calls and replies that it has sent, and that its successor may never send or retract. So all engines
start again. [Successors](replay-failover.md) have since lifted that.

## Children that run after the commit

Keeping the id of a pending child fails three ways. Its due time can be below the receiver's watermark. Its outbox is on the shard in its id, which after a split is not that of
the sender's key. And a late `request_undone` for the old delivery would complete the new one. With a new id for every delivery, the old id is simply a member. A first draft
showed the new id to the handler, which breaks a timer that compares its `requestId()` with the stored result of `send`. So the child's records carry both.

## Running requests

Each cut has requests without a recorded end, and each of their stops limits a pass. Deciding them would cost one pass each, and the next round would undo all those passes. So a round
decides only the stops before the first unfinished request that is younger than 1 s.

The drain is a barrier over all shards. A shard that fenced itself when its own root calls had ended would hold the callees of the other shards' roots. If the drain times out and the
fence finds a young tainted request, the attempt is given up twice, each time for a drain of twice the length: an aborted order is worse than a second hold.

Three unverified runs of Tamberlo (14 services, 200,000 commands, 5,000 requests/s, all handlers replayable; one 32-core machine with a load average of 48 to 72):

| rounds, in s | drain | fenced round | longest hold | honest requests removed |
|---|---|---|---|---|
| 20.1, 2.8, 0.47, 0.24, 0.12, 0.10 | 62 ms | 75 ms | 147 ms | 0 of 53,205 |
| 20.4, 4.0, 0.88, 0.21, 0.11, 0.13 | 114 ms | 112 ms | 243 ms | 0 of 53,924 |
| 26.0, 6.7, 2.2, 0.99, 0.38, 0.38, 0.36, 0.27, 0.20, 0.20 | 133 ms | 140 ms | 288 ms | 0 of 56,989 |

In the second run, 46% of a leader's background samples decompressed pages of the history: a thread kept 16 pages, and a replay reads a time range in any order. With buffers that all threads
share, that was 8% in the third run. The machine was too busy to show a gain in time.

## Throttling

The test is a simulated chain between two groups that grows three times as fast as it replays.

| rule | result |
|---|---|
| Halve the key's arrival rate after every second slow round | No commit in 90 simulated seconds. Each round is three times as long as the last, so the correction comes ever later. |
| Limit the key to half the rate at which it was replayed, once slow rounds have taken 1.5 s | It commits, and removes no honest request. |

The third run above showed the opposite risk: rounds of 0.38 s that consist of commits and round trips, which no throttle shortens. So rounds under 1 s are throttled once, and then fenced.

## A callee's last record

A callee's last step has a record without operations if it only returns its own callees' replies. Nothing waited for it, so a crash after the
acknowledgement made a replay stop an honest request with `record_incomplete`. `Invoke.replayable` now tells a callee that the root handler is
resubmittable. The callee replies as early as before, and confirms once that record is durable. Other requests wait for nothing more.
