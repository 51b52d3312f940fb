# The replicated log

A log group needs three replicas with real fsync, commits in a few milliseconds, failover in about a second, and a
footprint that lets three log nodes share 2 cores with twelve services.

## Library: Apache Ratis with group commit

From the design study: one 32-core VM, loopback, three replicas with fsync, 200-byte records, short single runs.

| option | load per group | ack p50 / p99 | server cores | note |
|---|---|---|---|---|
| Ratis 3.3.0, one entry per record | saturates at 3,700/s | | 5 | unusable |
| **Ratis, group commit**, 1 entry in flight | 60,000/s | 3.6 / 8.8 ms | 2.9 | leader kill costs 0.7-1.5 s |
| MicroRaft 0.9, group commit | 60,000/s | 1.4 / 2.6 ms | 2.3 | stuck after a wiped disk; 7.6 s failover with a lagging follower |
| SOFAJRaft 1.4.1, group commit | 60,000/s | 2.8 / 229 ms | 3.8 | recurring stalls |
| BookKeeper 4.18.2, group commit | 60,000/s | 2.4 / 12 ms | 3.4 | adds ZooKeeper and bookies to operate |
| Kafka 4.4, fsync per batch of 16, barely tuned | saturates at 27,000/s | | 2.4 | |

## Transport: our own, behind the RPC interface of Ratis

Measured with a throwaway driver: three JVMs (`-Xmx256m`, serial GC) on one shared 32-core VM with a load average of
3-10, ext4, 11 s of warm-up, then one run of 6 s. Latency is from `propose` to `apply`. Cores are the sum of the three
processes, and include the load generator and JIT compilation that was still going on.

| load | transport | p50 / p99 | cores | leader threads | JVM start to first leader |
|---|---|---|---|---|---|
| 5,000/s of 300 B | gRPC | 6.9 / 14.6 ms | 3.6 | 62 | 2.5 s |
| | Netty | 5.5 / 10.0 ms | 3.3 | 34 | 2.4 s |
| | **blocking sockets** | 3.7 / 8.9 ms | 2.6 | 26 | 1.6 s |
| 100 MB/s of 10 kB | gRPC | 50 / 217 ms | 5.0 | 61 | |
| | Netty | saturates at 71 MB/s | 3.3 | 34 | |
| | **blocking sockets** | 14 / 83 ms | 2.5 | 26 | |

The own transport also gives what [rejoin](replica-rejoin.md) needs: a place to withhold a vote, and addresses outside
the replicated configuration, so replacing a machine needs no membership change. One port carries everything. TLS
[came later](security.md), in `PeerNetwork`, which creates every socket.

## Settings

[The commit path](commit-path.md) has since replaced the proposer's thread, its limit on entries in flight, and `minEntryInterval`.

Same driver, 5,000 commands/s of 300 B. Differences below about 0.5 ms are noise.

| variant | p50 / p99 | cores |
|---|---|---|
| **1 small entry in flight, 1 MiB preallocation** | 3.7 / 8.9 ms | 2.6 |
| 2 small entries in flight | 3.8 / 9.2 ms | 6.2 |
| 1 KiB preallocation | 5.0 / 12.0 ms | 2.4 |
| 4 MiB preallocation | 3.4 / 8.9 ms | 2.7 |

CPU follows entries, not commands: about 2 ms per entry over the three replicas, half of it in the kernel. Group commit
therefore takes as much CPU as the disk allows. `minEntryInterval` trades it for latency (load average about 60):

| `minEntryInterval` | p50 / p99 | cores |
|---|---|---|
| 0 | 2.6 / 16 ms | 3.2 |
| 3 ms | 6.0 / 32 ms | 1.6 |
| 8 ms | 9.7 / 23 ms | 1.2 |

- An entry holds at most 1 MiB, and a larger command is split. Ratis allocates a direct write buffer as large as its
  largest entry, which would otherwise be 40 MiB per replica. Up to 8 full entries are in flight.
- The election timeout is 420-520 ms. Ratis checks once per timeout, so detection takes one to two of them. In 15 kills
  and pauses of a leader process the next commit came after 0.66-1.27 s, and after more than 1.2 s twice: with all three
  JVMs on 2 cores, and at a load average of about 60. At a load average of about 130, 11 more took 0.7-2.0 s.
- A follower that waits for fsync sends a progress byte every 100 ms, so a slow disk does not depose the leader.
- The preferred leader has a shorter first timeout, the others [wait for it](bugs/slow-failover-after-restart.md), and it gets leadership back by a [transfer](leadership-transfer.md).

## Ratis 3.3.0 behaviour that the code works around

| behaviour | found by | handling |
|---|---|---|
| A leader that steps down holds the server's lock while it waits for its appenders, and `LogAppender.onFollowerTerm` takes that lock: a 5 s deadlock | pausing real processes | the appender calls `LeaderState` directly |
| An appender's wake-up signal is lost if it comes just before the wait | reading the source | a semaphore; now a condition in [the proposer](commit-path.md) |
| The follower of a restarted appender no longer triggers commits | reading the source | the appender never throws |
| A resent entry that is in the follower's cache is acknowledged without waiting for its fsync | reading the source | one append at a time, and a check of the flush index |
| Entries loaded at a start count as fsynced | reading the source | the repair pass fsyncs each segment |
| A follower asks for entries that its checkpoint covers | a wiped replica that never caught up | [its reply skips them](bugs/newer-checkpoint-blocks-catch-up.md) |
| Closing the log can deadlock with its cache eviction | random disk faults | [a watchdog interrupts the close](bugs/failed-log-write-hangs-replica.md) |

## Limits

- A leader whose disk hangs without an error was not replaced at first: see [the independent check](independent-check.md).
- Ratis does not fsync the directory after it creates a segment. That relies on the file system making a new file's
  name durable with the file, as ext4 does.
- Stopping Ratis takes up to 1 s, which each checkpoint installation pays.
