# Pacing the event loop

## Problem

At peak, a shard gets a message about every 80 µs, from many peers. One flush per turn of the loop coalesces nothing
when each turn has one message. The loop sleeps between messages, so each costs a wake-up as well as its system calls.

## Options

A busy loop can sleep until a fixed interval has passed since its last turn. Senders then need not wake it, and it
handles several messages per turn. These are single runs of the mesh of [handler-scheduling.md](handler-scheduling.md),
where a request is nine sequential calls, on a machine that other jobs were using.

| interval | load average | CPU per call | request p50 / p99 |
|---|---|---|---|
| none | 26 | 76 µs | 2.3 / 9.6 ms |
| 250 µs, always | 34 | 48 µs | 4.7 / 9.8 ms |
| 500 µs, always | 39 | 40 µs | 7.5 / 10.8 ms |
| 1,000 µs, always | 38 | 42 µs | 14.4 / 22.2 ms |
| none | 76 | 55 µs | 11.8 / 50.5 ms |
| 250 µs, while busy | 73 | 64 µs | 6.7 / 14.5 ms |

We expected a gain at any load. On the oversubscribed machine there was none in CPU, probably because waiting for a core
already batches. The load also rose during the first series, so a part of its gain may have that cause. The gain on
Tamberlo, on a quiet machine, has not been measured.

## Decision

Shards use 250 µs, which had most of the gain for about 0.26 ms per sequential call. `TurnPacer` applies it only above
one event per interval, so a lightly loaded shard adds no latency. Log nodes are not paced, because each link of a taint
chain that crosses groups would pay the delay.

`-Duntaint.turnIntervalMicros=0` turns it off, for shards that have a core to themselves. 500 suits a machine that is
short of CPU.
