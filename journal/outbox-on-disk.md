# The outbox on disk

## Problem

All pending sends and effects were in memory, up to 128 MiB, beyond which the shard refused every command. 103,000 held effects, or 135 delayed ones of 1 MB, were enough.
A child that waits also holds back its sender's watermark, so the receiver's markers grow for as long.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Payloads on disk, an index in memory | Tens of bytes per entry, so still without a bound. |
| An index by due time, derived from the stream | The records that end an entry lack its due time, and existing base states lack the index. Holds and backoff are not in the stream at all. |
| Rescan ranges of the tables by id | A rescan meets held effects again, so their count needs state per range. |
| **A local index of spilled entries, rebuilt at each recovery** | No stored format changes, and a shard below its budget never touches it. One class serves sends, effects and markers. |

Ingress is still throttled, but only by how far commands have outrun a consumer that works. The age or size of the backlog would not do: after a lift or an
outage both are large, although the consumer is faster than the commands.

## Measured

One run on a loaded 32-core machine, with a shard heap of 256 MiB and only the C1 compiler:

| step | result |
|---|---|
| 400 commands, each with a delayed effect and a delayed child of 1 MB | all acknowledged; 26 MB of outbox in memory |
| then 1,000,000 held effects | all commands acknowledged; 24 MB |
| SIGKILL | ready after 15 s, and all counted as held again after 24 s more; 31 MB |
| a repair that cancels the million | done after 25 s |

Recovery reads every pending entry once, so its time grows with the outbox.
