# 1,000 shards on one machine

**Problem.** The cheapest test of scale had never run. A shard of the distributed runs took 170 MB, and the machine has 125 GB. Every run below was
verified, and shared the 32 cores with other work, at a load average of 110 to 450.

| shards | offered, achieved requests/s | warm-up, s | private MiB per shard | tainted | repair, s | throughput ratio | hold, ms |
|---|---|---|---|---|---|---|---|
| 247 | 500, 489 | 10 | 76 | 3,655 | 4.2 | 0.987 | 830 |
| 1,000 | 300, 25 | 10 | 67 | 4,236 | 20.6 | 0.914 | 2,561 |
| 1,000 | 150, 149 | 30 | 66 | 3,112 | 6.0 | 0.965 | 440 |

## What broke

- **Memory.** At 76 MiB per shard, the cluster would have needed over 80 GiB. Of those, 27 were written pages of the AOT cache, which links the classes
  of all roles, 23 were heap and about 14 were malloc's. A young generation of 2 MiB, tight heap free ratios and `-XX:TrimNativeHeapInterval` together took
  a 12-shard cluster from 76 to 62 MiB. They cost collections, so only the profile sets them. A cache for shards alone was not tried.
- **The first queries.** The history has only commands. When live traffic began, the shards of the first run each grew by 9 MiB within 5 s, which we take for
  class loading and compilation. With 1,000 shards that starved the log nodes: leaders were deposed, leases ended, and calls got 503. With a warm-up of
  10 s the backlog lasted through the measurement. With 30 s at half the rate it was over in time, after 2,025 refusals. The product was not changed for
  this: log nodes belong on machines of their own.
- **Fences.** In the overloaded run, two were aborted before the third committed.

Nothing else did: the launcher, the ports, 24,500 threads and up to 376,000 open files needed no change.

## What it does not show

At 150 requests/s the cluster still used about 20 cores, or 14 ms per call. That is timers, heartbeats, new connections and compilation in
1,000 JVMs, so the figure says nothing about the cost of a call. No shard had more than 640 open files, so the [connection limits](connections.md) were not reached.
