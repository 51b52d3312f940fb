# A cold cluster collapses under peak load

**Found by** a run with 1,000 shards: 45,000 requests/s without a ramp fell to 1,469, with 28 failovers. In a later check on starved cores, 14% of the commands failed.

**Reproduced in part.** The failovers did not recur, so the [rules for starved nodes](../health.md#when-everything-is-starved) hold on one machine. One run each, on a busy machine:

| load | before | after |
|---|---|---|
| `small.yaml` with a generated history and default JVM options, 24 shards on 4 cores, 2,000 requests/s at once | 184 requests/s, query p99 33 s. No failover. A leader stepped down for a stalled follower. | not run |
| the same with 12 shards on 2 cores, at 2,500 requests/s | The gateway had admitted a few requests after 8 s, and answered no later request for its metrics within 10 s. | It admitted 210 and refused 890 per second around 30 s, and 647 and 1,137 around 50 s. No failover. |
| two clusters of nine nodes, and 15 spinning processes, on one core, at 40 commands/s each | 1,854 of 2,400 succeeded, and the others got 429; p99 16.3 s. No election. | 1,884; p99 11.4 s |

In the second row, the generator shared those cores, and its p99 was still 33 s: they cannot even refuse 2,500 requests/s.

| cause | fix | test |
|---|---|---|
| Requests waited in sockets, where nothing refuses them, since the shard's loop also read them. | [An event loop for the connections](refusals-occupy-the-shards-loop.md). | `IngressTest` |
| The target latency is three times the best so far. After a cold start that is seconds, and the limiter then keeps a queue of seconds for as long as the overload lasts. | A target above 1 s is probed: the limit falls until the queue is empty. All shards probe at the same cluster time. | `ConcurrencyLimiterTest.coldStartUnderOverloadReachesALowLatency`: 56% of the capacity within 1 s before, and over 95% after. |
| A leader stepped down after 520 ms without a follower's response, also before its first commit. With a zone down, any stall of that length ended the term. | A leader waits 1.5 s. The followers' timeout is unchanged, so a failed leader is replaced as soon as before. | `RaftReplicaTest.stallOfTheOnlyFollowerDoesNotEndTheTerm`, `ElectionTimeoutTest` |

**Cost.** A leader that is cut off notices that after 1.5 to 3 s, instead of 0.5 to 1 s. An overloaded handler that takes over 333 ms by nature loses some throughput to a probe, once in 40 s after the first few.

**What failed.**

- A probe that only lowered the limit left such a handler 3% of its capacity. The limit grows by a tenth per round trip, and the next probe came first. So a probe ends by restoring it.
- A least limit of 4 instead of 64, while every request takes over 1 s. It would also throttle a handler whose external dependency has become slow, which is no overload.

**Left.** No run at full size. The limits of all handlers and gateways add up, at 64 each. At the start of a cluster on busy cores, the leader of group 0 yielded once in two of four runs, for a link to a cold node.
