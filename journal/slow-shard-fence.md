# The fence and slow shards

This entry is model-written.

## Problem

An attempt started once every shard had sent anything within two heartbeats. A slow shard meets that, and so aborted one attempt after another until the timeouts had grown
to its latency. Each attempt held the commands of all shards.

## Options

| option | verdict |
|---|---|
| Start an attempt only after a quick response from every shard | Built. It moves the wait for a paused shard out of the fence. Alone, it would never start with a shard that stays slow. |
| Raise the timeouts at once | The one attempt would still last two or three of the slow shard's round trips. |
| Close the slow shard's stream | Its running commands fail, and without a standby its keys are unavailable until it has recovered. |
| Fence the log leaders instead of the shards | A second protocol. Not built. |
| **Fence the slow shards first** | Built. Such a shard flags every query, so the commit needs neither its acknowledgement nor the end of its feed, as for a shard that is down. |

A shard is slow after two responses of 200 ms or more in a row, or once it has missed an attempt. One slow response is not enough, since a collection on a hot shard would then
hold most commands for a further round. An early fence lasts at most 3 s, and applies to at most a tenth of a group's shards, or one.

## Result

`SlowShardFenceTest`, in simulated milliseconds, with two shards and one run each. The figure is the total time for which the other shard was fenced.

| messages to one shard take | before | after |
|---|---|---|
| no longer | 14 | 11 |
| 250 ms longer | 495 | 10 |
| 400 ms longer | 1,289 | 9 |
| 700 ms longer | 2,931 | 8 |
| its statuses stop for 1.5 s | 429 | 11 |

300 random seeds had 22 early fences. It was not measured with real processes.

## What is left

- Calls to the slow shard wait for its early fence, which lasts several of its round trips.
- A shard that pauses between its last response and the fence still costs one aborted attempt of 200 ms.
- A replay only probes. Its drain would wait for the callers of a fenced shard, so a slow shard still prolongs its attempts.
- A slow shard that must evaluate operations, and gets new ones in the fenced round, is awaited.
