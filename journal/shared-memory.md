# Calls through shared memory

## Problem

On `full.yaml` at 30,000 requests/s, a typical shard spent 20% of its CPU in `send` and `recv`, 3% in `epoll`, and about 12% in Netty's
pipeline and allocator. A shard has about 85 peers and ten messages per turn, so few messages share a write.

## Options

| option | verdict |
|---|---|
| io_uring | Not built. It saves the entry into the kernel, but the profile's time is in the sockets' own code, on cold data. |
| One ring per reader, with many writers | Not built. A writer that is paused between its claim and its write would block all others. |
| One ring per pair, all polled in each turn | Not built. Each ring is another page, so a turn would pay a TLB miss per peer. |
| **One ring per pair, and one cache line of ready bits per reader** | Built. |

Only call messages use a ring. They may be reordered, so a message that does not fit simply takes the socket. The socket also detects
failures and wakes a reader that is blocked in `epoll`. A paced reader is rarely blocked, so most calls need no system call. With TLS the
nodes do not trust each other, and there are no rings.

## Result

The loops' kernel time fell from 3.6 to 1.2 cores, at about 38,000 turns/s each. [always-on-cost.md](always-on-cost.md#second-round) has the
gain of the rings alone. It is for nodes that share a host, and does nothing for the packets between machines.

## What went wrong

- A ring's file is deleted once it is mapped, but the file of ready bits must stay for later peers. The first version named it after the
  cluster, and each benchmark run, which kills its nodes, left 86 files for ever. Names now hold the process id, and a shard that creates
  its first ring deletes the files of ended processes.
- We expected CPU per call to fall by the whole saving. With the pacer of that time, the loops took twice as many turns instead, and the
  log nodes wrote more and smaller entries: 75 became 68 µs. See [turn-pacing.md](turn-pacing.md#with-shared-memory).
