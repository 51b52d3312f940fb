# Chains without a message per link

This entry is model-written.

## Problem

If each member reads in one log group and writes in another, the tracers exchange one message per link. `ChainBenchmark`'s 20,000 links took 9 to 12 s on one machine.
With 3 ms between zones they would take a minute. An [earlier prototype](repair-redesigns.md#the-chain-of-20000-links) speculated, and was not exact.

## Options

| option | verdict |
|---|---|
| Assume that all reachable requests are members, and verify them in batches | A wrong assumption needs withdrawals, which a removal's feeds and saved members do not have. Not built. |
| An index from versions to readers, written when a run is sealed | Every history would pay for it, and old runs would lack it. Not built. |
| Pairs of a put and its reader, unless the previous writer is a member | A chain that alternates between two fields then has no usable pair. Not built. |
| **Pairs that hold in every closure, found by a scan that the hops pay for** | Chosen. |

A reader **depends** on a writer if it gets the value of that writer's put, and the field has had only puts since the scan's start, and never that value. Whichever other
members are left out, the clean value is then one of the earlier values. So nothing is speculative. The exception is a member that is older than the scan and joins later:
its write could have cancelled the writer's. Rule 4 permits that reader, as it does for folds that run out of time order.

- Dependencies travel as member batches with another kind of cause. So they need no message, retry or termination rule of their own.
- Every tracer follows all dependencies, and so reports the same members. Choosing one would need its failover.
- The scan starts with the credit of 32 hops, or with enough for the rest of the history. The simulator's histories are that short, so it needs no switch.

## Results

`ChainBenchmark DIRECTORY 20000 repair`, alternating on copies of one directory. All eight JVMs are new, and share 6 cores of a machine with a load average near 100.

| seconds | `4a12fc92` | with dependencies |
|---|---|---|
| repair | 11.05, 9.08, 12.24 | 2.15, 2.67, 2.39 |
| its first round | 9.25, 7.35, 10.71 | 0.93, 1.31, 1.16 |
| calls of each tracer | 10,000 | about 30 |

**The goal of 1.5 s is missed.** About 1.1 s lie outside the rounds. That is probably the creation's wait for leaders that were just elected, which this benchmark always has.
In the first round a tracer scans for 0.15 s, and loads and folds its 10,000 fields for 0.45 s, in code that is not compiled yet.

The tracers were also idle for half of the round, because one sent its dependencies only after it had folded. They now leave at once, and start the receiver's scan. That cut the
idle time from 0.56 s to about 0.4 s, but three further runs were no faster: 2.54, 2.59 and 2.60 s.

The simulator's 1,000 runs from seed 7,300,000 had 536 scans, and 17 times a dependency added members. `ChainTest` fails without any one of seven conditions of a dependency. It does
not fail without the check for marked readers, whose batch the exchange delivers first anyway.

**A mistake.** Each link within one batch first counted as a hop. So a chain within one group made the others scan 128 KiB per member.

## Limits

- The scan reads all records of the chain's time range, on one thread. So it gains only where a link has less than about 128 KiB of other records, and it ends when its
  hashes fill a sixteenth of the budget. Neither was measured under traffic.
- Links through counters, operations, `get_all`, repeated values and child requests still cost a hop.
- A closure whose oldest member precedes an earlier repair's commit gets no scan, because the recorded values there are obsolete.
