# The commit path

## Problem and roofline

A commit took 3 ms on an idle machine, although an fsync there takes 0.23 ms. With two loopback messages, the roofline is about 0.5 ms.
The rest was a chain of 11 thread hand-offs: owner, proposer, appender, the follower's connection, its log worker, its executor, its connection
again, appender, the leader's event processor, its apply thread, owner. On a busy machine each waited 0.2-0.5 ms for a core.

The profile of the Raft threads is flat: system calls 33% (`fdatasync` 14%, futexes 9%), protobuf 7%, the retry cache 5%, metrics 4%. We expected
the fsync or the metrics to matter. Instead the cost is per entry and per request, in code that runs too rarely to stay in a cache. So the remedy is
fewer entries and requests. Group commit also takes whatever CPU is free: when the shards got cheaper, the log nodes grew to a third of all CPU.

## Changes

| change | effect |
|---|---|
| The appender submits the entry that it sends. | No proposer thread: one hand-off less, or two under load. |
| The appender delivers an entry once its follower and the leader have fsynced it. | Two hand-offs less. Ratis commits the same entry a little later. |
| One follower gets each entry at once, and the other a batch every 20 ms. | One request and two fsyncs per entry instead of two and three, plus 50 batches/s. |
| After 3 ms without an answer, the other follower takes the next turn. | A failed follower costs 3 ms. On a slow network two entries are in flight, with one request each. |
| Followers learn the commit index every 20 ms. | They apply in batches. |
| Turns are 1 ms apart after two commands, and 2 ms after more. | At most 500 entries/s under load. It replaces `minEntryInterval`, which delayed a lone client too. |

They were measured only together, on a machine that other work overloaded, and with turns at most 1 ms apart:

| measurement, both versions at the same time | before | after |
|---|---|---|
| three replicas, 8,000 commands/s of 300 B, load average 110: cores without compilation | 0.56 | 0.40 |
| `small.yaml`, 1,500 requests/s, load average 75: command p50 / p99, ms | 63 / 106 | 53 / 101 |
| the same: log nodes' CPU per call, µs | 113 | 104 |
| 12 isolations of the leader, load average 300: median time to a new leader, ms | 1,255 | 1,209 |

With turns up to 2 ms apart, at a load average of 138, the log nodes took 72 µs per call against 77 for 0.1.0. An overloaded machine already
makes few entries, so the spacing can gain only where commits take under 2 ms, which we could not measure. With a round trip of 8 ms we expect
as many requests as before but twice the entries, so a shorter wait for more CPU. That is not measured either.

Under load, the follower that gets batches is usually behind, and cannot win an election. A failover then waits for the other's timeout
instead of the earlier of the two. The bound of two timeouts is unchanged.

Ratis holds the server's lock while it waits for its appenders to stop, and submitting takes that lock. So the appender tells Ratis that it has
stopped at once, and checks that its term still lasts after each read of the log.

## A shard's appends in flight

With two appends in flight, a busy shard's record waits for up to one more commit. These are simulated single writes at 500/s on one shard:

| appends in flight | commit of 4 ms: mean / p99, appends/s | commit of 18 ms |
|---|---|---|
| 2 | 5.0 / 9 ms, 392 | 23.8 / 34 ms, 109 |
| up to 8, those beyond 2 spaced by 4 ms | 4.9 / 9 ms, 399 | 20.2 / 25 ms, 216 |
| **the same, spaced by 6 ms** | 5.0 / 9 ms, 394 | 21.4 / 28 ms, 149 |

## What failed, and what was not built

- One run of `full.yaml` switched among six schedules every 2 s. At a load average of 150, a shard's wait for the log drifted from 85 to 17 ms, which
  hid all differences. It showed only that 4 or 8 appends in flight, without spacing, send 30-70% more appends.
- A follower's reply still passes through two threads after its fsync. Writing it from the first would need a second timer for the progress bytes.
- A Raft of our own could come near the roofline. It would also replace the elections and the files that the fault tests have exercised.
