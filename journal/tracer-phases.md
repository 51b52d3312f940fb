# Where a trace's time goes

## Problem

Tracing the dense incident was 0.4 s of work for 192 cores, and took 4.5 s. Each leader now logs every round's time per phase.

## One group alone

A scratch program traced the fee counter's group of 24 in a JVM of its own, with 6 threads and the other groups' recorded batches. The machine had a
load average of 45 to 60, so only CPU times are given.

| history | members | a JVM's first trace, CPU s | later traces |
|---|---|---|---|
| arrival order, without the warm-up | 625,000 | 8.3 | 1.1-2.5 |
| arrival order | 625,000 | 1.9 | 1.0-1.5 |
| the same with trap limits of 0 | 625,000 | 1.9 | 1.2-1.6 |
| timelines, and the first two changes below | 417,000 | | 0.51-0.62 |

**Wrong guess:** that compilation in 24 JVMs explains the gap. After the warm-up it adds under 1 CPU s each.

## Changes

| change | evidence | gain |
|---|---|---|
| Received members enter the set on all threads. | It was serial, at about 145 ns per member in every group. | not timed alone |
| The batch of members grows while few have a step in the group. | Among 24 groups, a phase had few steps per barrier. | not timed alone |
| The thread limit does not fall while a core is idle. | Log machines were at most 69% busy. | not measured |
| Shards read their staged fields during the trace. | Random reads from a cold store would follow the commit. | Cold: not measured. Warm: none, for 0.05 to 0.2 CPU s. |
| Sweep slices last three pauses, not one. | A million fields: 2.1 s of work on the event loop, and 0.7 s of pauses. | 3.0, 4.0 and 4.2 s against 3.1, 4.2 and 4.7 s, side by side; none for 30,000 fields |

## The chain

On 32 idle cores, commit `b0f0f3f` took 13.6 s (12.9-14.8, 3 runs) for 20,000 links. Of about 680 µs per link, the tracer's phases took 200,
the hand-off to its thread and back 210, and the event loops and the network the rest. The next commit skips two reconciliations and most
memory checks per link, and saves members less often. Its runs timed out, probably because they were given the older commit's checkpoints, whose
format it had changed. So it has no figure.

Running small calls on the event loop would remove the hand-off. It was not built: one cold read or large record would then delay the leases.
