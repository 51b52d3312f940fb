# Pacing a repair

Live calls come first, but every pause adds to `repair_seconds`.

## The sweep

The sweep applied one batch per task, but the event loop runs the tasks that are queued before it polls the network again. A faster sweep
keeps that queue full until it must wait for the log or the store. So `RepairPacer` ends each slice with a timer of 1 ms.

`SweepBenchmark DIRECTORY ledger 1000000` under 1,000 queries/s, three runs of both variants side by side, at a load average of about 55:

| | query p50, ms | query p99, ms | sweep, s |
|---|---|---|---|
| only the limits on the backlogs | 4.0, 5.0, 4.6 | 33, 33, 32 | 4.3, 5.1, 4.6 |
| **with slices** | 0.8, 1.5, 1.2 | 14, 24, 22 | 4.1, 5.5, 4.8 |

The p99 that remains is mostly the collector's pauses.

- **Slices were first counted in fields**, from 256 upward by 64. A field costs ten times more in the interpreter than later, and a busy loop's
  turn takes 10 ms or more, so no count fitted. A slice now lasts as long as the pause before it, from 2 to 10 ms. In the first 300 ms it lasts a
  third of that. On Tamberlo both took the same time (1,420 and 1,357 ms for 129,000 fields, one run each). The ramp-up was not measured alone.
- **The limit on the log's backlog** was first 512 KiB. That is 14,000 small records, but only four of 64 KiB values, so 256 MB took 500 commits in
  sequence. The limit is now 3 MiB, and each record counts 192 bytes more.
- **Staging is not paced**, but by its window of 16 chunks. When a million fields arrive at once, queries wait 13 ms (p50) for 0.7 s. In a repair,
  most of them arrive over the whole trace.
