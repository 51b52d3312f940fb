# Where handlers run

## Problem

Handlers are blocking code, so each call needs a stack. The shard is a single-threaded state machine on one event loop.
On the JDK's scheduler every step crosses threads twice, and the whole budget is 70 µs of CPU per call.

## Measurement

A throwaway mesh of 12 JVMs on loopback ran the real transport, JSON codec and handler threads over a stub shard. Each
process served 6,400 calls/s, open-loop: a root handler and nine sequential calls to random peers. Each figure is one
4 s run after 11 s of warm-up, on a 32-core VM that other jobs were using, so trust only large differences.

| scheduler | load average | CPU per call | request p50 / p99 |
|---|---|---|---|
| the JDK's, 2 carriers | 22 | 157 µs | 3.7 / 8.6 ms |
| the event loop | 26 | 76 µs | 2.3 / 9.6 ms |
| the JDK's, 2 carriers | 78 | 77 µs | 15 / 39 ms |
| the event loop | 76 | 55 µs | 12 / 50 ms |

An oversubscribed machine narrows the gap, probably because a thread that waits for a core needs no wake-up.

## Decision

With `--add-opens java.base/java.lang=ALL-UNNAMED`, the loop mounts the handler's virtual thread itself. Without it, the
JDK's scheduler is used. `HandlerThread` is the same for both, and its tests run on both. The price is that a handler
that computes for long stalls its shard, and that we call a package-private constructor of the JDK.

Rejected by reasoning, without measurement:

- **`loop::execute` as the scheduler.** This was the first plan, and it can deadlock. A handler waits for a lock that a
  background thread holds, and the loop queues behind it. The release wakes only the handler, whose continuation waits
  for the loop. A shared logger is enough. Threads that a handler starts would also inherit the loop. So only the
  shard's own wake-ups run on the loop, and all others go to a private pool. `ServiceHostTest` has this schedule.
- **Pinning the handler during a step.** It avoids that deadlock, but any blocking stalls the shard, and it needs
  `jdk.internal.vm`.
- **Bare continuations.** They save the `Thread` object, but all handlers would share their thread-locals.

## Profile of a call

This profile predates [shared memory](shared-memory.md) and the later changes in [the always-on cost](always-on-cost.md).

`perf` on the 12 shards of `small.yaml` at 6,000 requests/s, 25 s into live traffic, with a load average of 55. The
shards used 63 µs per call and 25 threads each. Shares of their CPU, some of them nested:

| part | share |
|---|---|
| kernel (`sendto` 11%, `epoll_pwait2` 7%, `recvfrom` 2%) | 24% |
| handlers, with their JSON and reads | 18% |
| C2 compiler, still warming up | 8% |
| young collections | 5% |
| encoding messages | 5% |
| RocksDB | 1.5% |

No Java method has more than 1.5% of the samples by itself.
