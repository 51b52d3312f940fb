# Measuring where the time goes, and cold runs

## Problem

The last run at full size had only the leaders' log lines, and `top` on two machines. It could not say which shard or group the others had waited for, nor whether a
machine had computed, read or waited. The next one can be run once.

## Options

| option | verdict |
|---|---|
| Parse the process logs | A line per shard and step would be written while commands are held, and clocks differ by tens of milliseconds, as long as a round. |
| Timings in the reports to the coordinator | It changes the protocol, and a failover of the coordinator loses everything. |
| **Each leader observes the state from which it makes its reports** | Chosen. Nothing is sent or decided, and `bench` asks each node afterwards. It relates the monotonic clocks by the fastest of five calls. |
| JFR on every node | It sees neither steal, disks nor the wait for a core, and a fetch of all machines has 64 MiB. |
| **`/proc` every 100 ms** | Chosen. With each thread's `schedstat` kept open, it takes 0.02 cores for 2 to 4 nodes, and 0.06 for 19. |

**Wrong guess:** that the time at which each tracer ends shows the tail. Every group gets every member, so all end within milliseconds of the last. The tables
therefore also have the time for which each was not idle. In the first run that was 12.5 s for one group, and 4.7 s for the other.

The first probe of round trips called all 216 hosts at once, and found 5 to 22 ms. We assume that most of that was the driver's own queue. It now calls one host at a time.

## The first round at full size

It took 12.0 s. The tables attribute it as follows:

| part | s | evidence |
|---|---|---|
| what a leader without steal needs | 6.5 | Its 4 cores had 0.3 idle. The tracer ran on 1.0, the compiler on 1.0, the event loop and Raft on 0.55, and the kernel and the tunnel on about 1.0. |
| the tail | 5.3 | Two leaders had 47 and 49% of steal, and over 60% before the repair, with the same work as the others. The third was pending for 8.8 s. |

A leader traced for about 5.5 CPU seconds and compiled for 7, although its warm-up had ended two minutes earlier. Its tracer had 0.14 threads waiting for the disk, and was never paused.

## Runs that were not cold

A halved `incident-local.yaml` left 5.5 GB mapped, where 4a12fc92 had left little. We suspected the warm-up's larger span. That only raised the amount. The causes are from reading the code:

| cause | fix |
|---|---|
| A generated history's replicas on one machine are hard links. Since followers warm up too, three processes map the same pages, and `MADV_PAGEOUT` skips a page that has several mappings. | Every node unmaps its pages first, on request. That needs no `CAP_SYS_NICE`. |
| The plan's direct reads stay on the heap for 15 s, so a repair soon after it did not read them again. No figure showed that. | The same request drops them. |
| The readahead remembers its requests for up to 9 s, and did not repeat them for evicted pages. That made a repair slower than a cold one. | The same request forgets them. |

`unevicted_history_bytes` was the mapped part of the files. It is now what `mincore` finds of them, and was 0.8 MB on the halved profile.

**What went wrong.** Another change dropped the request by accident, and the next comparison left 8.9 GB. We first blamed three concurrent evictions of one file, which a small
experiment refuted, and then the backfill of parity, which a generated history does not need. No test covers the request, because a temporary directory may be in memory.
That run also read 1.5 GB between the eviction and the repair, and 4a12fc92 2.0 GB. We did not find the reader, and the next run read nothing in the last second before its repair.
