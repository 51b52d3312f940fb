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

## When some shard is always slow

The incident on 1,000 shards had a command p99 of 949 ms before the repair, and several machines that lost half their time to the host. Its first round took 12 s, and
**15 further rounds took 18 s**. From the fifth round on, the tracers mostly ended within 0.4 s, but each round waited 0.9 to 2.8 s for whichever shards were slow then.

So no round was ever short, and the coordinator waited for its limit of 8 s. Three attempts were then aborted, after 0.2, 0.4 and 0.5 s. After each, the shards that had
missed it could be fenced early, and the next round took 1.0 to 2.8 s. The fourth attempt took 0.5 s.

| option | verdict |
|---|---|
| Lower the limit of 8 s | It would also fence a saturated cluster whose tracers are still catching up. |
| Fence more shards early | The slow ones differ from round to round, and the longest hold was already 3.3 s. |
| **Fence after two long rounds, if the second mostly waited for shards** | Built. Reports say whether a group is computing. The attempt's timeouts become 4 and 2 times the shorter round. |

One long round is not enough, because a paused or failed shard causes that, and the next round is short again. The price is that such a cluster holds all commands once, for about as long as a round.

## What is left

- Calls to the slow shard wait for its early fence, which lasts several of its round trips.
- A shard that pauses between its last response and the fence still costs one aborted attempt of 200 ms.
- A replay only probes. Its drain would wait for the callers of a fenced shard, so a slow shard still prolongs its attempts.
- A slow shard that must evaluate operations, and gets new ones in the fenced round, is awaited.
