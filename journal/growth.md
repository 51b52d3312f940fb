# Growth without downtime

A stream has to move to another log group, and a shard has to give keys to a new one, while calls go on and repairs
still reach back. The tracer folds a field within one group's history, by offset, and the export promises one position
order per key. Only the chosen design was built; the others were rejected by reasoning.

## Options

| option | why not |
|---|---|
| Leave old records where they are, and fold across groups | Every fold, report and query check would need a second protocol, for a rare case. |
| Split within the group: the new stream starts with the keys' current values | A key's history is then in two streams, so query versions and the export cross a boundary. The two shards could never be in different groups, so a hot service could not spread. |
| Exclude repairs during the whole change | A copy can take hours, and an incident must not wait for it. |
| Copy under the shard's own id | A restarted copy, or a stream that moves back, would meet its old records and base state. |
| Restart the shard's session in the new group | It fails the running calls. |
| **Copy the history of the keys under a new stream id, and hide the original** | Chosen. Moves, splits and new groups share one transfer, and the fold did not change. |

The price is a second copy of the records for one retention. A split has to drain the running calls on its keys, because
a handler's stack cannot move. It therefore has a timeout and can abort, which a move cannot.

## What the simulator showed

`--scale growing` mixes up to six changes with the usual faults and overlapping repairs. To see what it can detect, one
safeguard at a time was removed, with 1,000 seeds each:

| removed | seeds that failed |
|---|---|
| rerouting the outbox | 139 |
| leaving pending sends with the source | 126 |
| draining running calls | 105 |
| hiding keys that a shard has given up | 91 |
| ordering directives by layout before stamp | 28 |
| dropping runs at the handover | 22 |
| treating a copy's offsets as a range of earlier closures | 14 |
| pinning expiry; wiping a store from before a copied base state; enlarging base pages | 0, so each got a scripted schedule |
| the writer epoch in the seal | 0. It was redundant, and is gone: a new session serves nothing before a directive. |
| draining running effect attempts | 0. Effects run at least once anyway; the drain only avoids a duplicate. |
| dropping given-up effects at recovery | 0. They are also dropped when they fall due. |

Sweeps of 16,000 and 30,000 seeds found two defects. A new shard reported readiness and no pending effects between its
takeover and its recovery. And any shard whose base state changed during a rebuild forgot its next fetch and never
recovered, which does not depend on growth. After both fixes, seeds 0-9,999 pass, with 27,256 changes and 17,157 repairs.

## Measurements

On loopback, on a shared 32-core machine with a load average of 26, under 400 commands a second. docs/operations.md has
the table. Three moves copied 810,000 steps at 260,000-370,000 steps/s (10-15 MB/s), and one with large steps ran at
28 MB/s. One page of 512 KiB is in flight at a time, and the source decodes every record of the group.

The longest latency around a handover, which bounds the hold, was 24-74 ms for moves and 94-123 ms for splits, against
11-26 ms without a change. In `GrowthTest`, whose nodes have no AOT cache, three runs had 39-211 ms and 298-486 ms. The
new shard's cold JVM is the likely cause, but that was not profiled.

Not measured: a history that exceeds the page cache, several machines, and a copy at peak load.
