# Backpressure

At three times its capacity a cluster must refuse quickly and keep 80% of its goodput. Yet a 250 ms fence or a 2 s log
failover at normal load also piles up requests, and those must not be refused.

## Options

| option | verdict |
|---|---|
| A fixed limit on requests in progress | Not enough. One that absorbs a 2 s stall queues requests for seconds under overload. It remains as the hard bound of 10,000. |
| Shedding by queue delay at the shard | Not built. The queue is in sockets, and often on another shard than the one that can refuse. |
| A limit that follows latency at all times | Not built. It would shrink after each fence or failover, just when the backlog needs room. |
| **No limit until completions are slow for 400 ms while the number in progress grows** | Built, per handler. During a stall nothing completes, and after it the number falls. |

Slow means that a quarter of the completions took over 200 ms, or over three times the handler's best mean, without sleeps
and fences. Latency does not show a growing outbox or a full disk. Those refuse commands at once, and a flag in replies
halves the limit at the root.

## Measurements

Three `script` shards and one log group on a 32-core machine that other work kept at a load average of 30 to 150, so
compare within a row only. Requests have ten calls, 20% are commands, and all enter at one shard, which is also the
bottleneck. Capacity is the closed-loop rate with 256 clients just before. Goodput counts responses within 1 s. The
open-loop generator opens a connection whenever none is idle. One run each.

| version | capacity/s | goodput/s at 3 times that | what else |
|---|---|---|---|
| first | 3,370 | 500-2,750, mean 1,760 | 11,000 requests waited up to 27 s, and refusals went on after the overload |
| minimum limit 64 instead of 16, lowered only while it refuses | 3,400 | 2,200-3,100 | 9,000 requests still waited |
| accept many connections per turn | 3,200 | 0-180 for 6 s, then 2,390-2,850 | no request stuck |
| detection by time, and a late window counts as slow | 3,280 | 1,480 and 2,270 for 2 s each, then 2,480-3,280, mean 2,860 (87%) | 429 in 15 ms (p50) and 41 ms (p99); none 2 s after the overload |

Over all 24 s of the last run, with the onset, goodput was 82% of capacity. Killing the log leader at 1,500 requests/s
refused and failed nothing, with a p99 of 0.8 s in that second. In another overload run, the live heap of the ingress
shard was 152 and 148 MB, 10 s apart, against 128 MB before it.

[The independent check](independent-check.md) repeated the overload on separate machines, and got 46% of capacity. It also
made the handlers share a shard evenly.

## Wrong guesses

- The stuck requests looked like the limiter's fault. They were in the kernel's accept queue: Netty's epoll listener took
  about one connection per turn of the loop. Raising `maxMessagesPerRead` changed nothing, until `respectMaybeMoreData`
  was turned off too.
- That fix exposed the next fault. Detection counted five windows of 100 ms, but a saturated loop stretches them to a
  second each, and completes nothing in them. The unit test's queue model had no such loop, and passed throughout.
- Resident memory grew from 0.35 to 1.4 GB under overload, which looked like a leak. It is garbage: with `-Xms32m` the
  serial collector kept a young generation of about 9 MB, and promoted almost everything.

## Pacing the sweep

[The sweep](sweep.md) and [its pacing](repair-pacing.md) have since replaced this design.

The sweep reads the store on background threads, applies 256 fields per event, and pauses while the log or the store
lags. One shard compensated 500,000 fields of 250,000 keys under 1,000 live requests/s, at a load average of about 30.
One run each, except where two figures are given:

| version | staging, s | sweep, s | collector pauses in 11 s | live requests refused |
|---|---|---|---|---|
| feed decoded into objects, 512 fields per event | 1.2, 1.8 (profiled) | 3.6, 4.8 (profiled) | 3.0 s (profiled) | 304, 1,474 |
| feed kept encoded, 256 fields per event | 0.5, 0.7 | 4.8, 5.6 | 2.6 s, 2.7 s | 75, 396 |
| the same with a young generation of 128 MB | 0.5 | 3.8 | 1.5 s | 101 |

The goal of 2 s is missed, and live latency rose from 5 ms to 40-480 ms (p50) meanwhile. In the profile the largest part is
the store's point reads, then sorting and writing the batches. Each swept key also enters the cache as a dozen objects.
Not tried: reading the store during staging, a multi-get, and keeping swept keys out of the cache.

## An event loop for the connections

With requests of four local calls, one shard keeps under 80% of its capacity at three times the load. **That goal is missed.** A request took about 125 µs of the event loop, and the goodput of 50%
implies 25 µs for reading and refusing one. For 80%, a refusal may take 11.

A prototype served the connections on a second event loop, and passed requests and responses in batches. These runs had 6 cores, at a load average of up to 80, and differed in other commits too:

| version | capacity/s | goodput |
|---|---|---|
| one loop | 7,924 and 7,745 | 50% and 64% |
| two loops | 5,384 and 8,600 | 84% and 66% |

That is not conclusive, and it adds two wake-ups to every request. So it was not adopted, and needs runs on an idle machine.
A later run with one loop kept 76% of 5,058 requests/s, at a load average of over 100.

### Adopted later, and the goal is still not met reliably

A profile of the one loop under overload had 25% of its time in handlers' steps, 20% in `send`, and 12% in accepting and evicting connections.
With the default options, young collections took up to another 45% of the time: the young generation grows only in a full collection, and the first came after 512 MiB.

So the connections now have their own loop (`LoopHandoff`), and `SerialHeapLimiter` brings that collection forward. The shard's loop then spends 65% of its time in steps. The two changes were not measured apart.

The runs had 16 cores, at load averages of 55 to 130 on 32. The capacity is measured before the overload, so other work moves the ratio both ways.

| version | capacity/s | goodput/s | ratio |
|---|---|---|---|
| one loop | 3,986; 4,404; 4,649 | 3,820; 5,330; 2,930 | 96%; 121%; 63% |
| two loops, one batch per turn | 5,298 | 5,510 | 104% |
| **two loops, batches of 32** | 6,119; 5,570; 6,227; 7,636 | 6,120; 5,000; 5,600; 5,120 | 100%; 90%; 90%; 67% |
| the same, with up to 2,500 accepts per turn instead of 64 | 10,110 | 4,900 | 48% |

The median goodput rose from 3,800 to 5,400 requests/s, but so did the capacity, and with it the offered load. The last row had the quietest machine, so its 48% may be the ratio of the adopted version there too.

**What stands in the way.** The generator opens a connection whenever none is idle, up to 15,000, and the shard's limit was 10,000: half of its file descriptors. Within 2 s that limit is reached, and each accept evicts a connection that is in use.
The kernel's accept queue overflows about every 3 s, and the generator's blocking connect then stops all its load for a second. Its catching up causes the next overflow.
With 10,000 connections a request costs the HTTP loop about 45 µs, against 26 with 256, and collections stop both loops for 30% of the time. So that loop is now the limit, at about the generator's own speed.

**Wrong guess:** that faster accepts would end the overflows. They moved 29% of the loop's time into accepts and evictions, and left 12% for reading.

Not tried: refusing on the HTTP loop itself, several HTTP loops with shared budgets, and a target latency below 200 ms, which would leave the collector less to copy.
