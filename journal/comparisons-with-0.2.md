# Comparisons with 4a12fc92 on an idle machine

**Problem.** Each change of 0.3.0 was timed on a busy machine, with a scaled-down profile. Only a run on idle cores shows what they gain together, and what they cost elsewhere.

**Method.** The two commits run alternately on 32 idle cores, and every run is verified. Tamberlo has gained resubmittable handlers and a reconciler since 4a12fc92. Both cost commits,
so the newer side runs without them.

## b885a990

| run | 4a12fc92 | b885a990 |
|---|---|---|
| `medium.yaml` with half its history, medians of 3: `done`; the sweep's end, s | 2.89 | 2.65; 2.89, within the noise |
| its plan, s | 1.50 | 1.60 |
| its longest hold, ms | 50 | 69 |
| its query and command p99 during the repair, ms | 94, 402 | 239, 592 |
| its query and command p50, ms; CPU per call, µs | 6.2, 26.5; 108 | 7.6, 29.6; 120 |
| half of `incident-local.yaml` on b260f3c4, one run each: `done`; the sweep's end, s | 2.45 | 1.57; 1.85 |
| its summary; with `exposed`, s | 1.9; 6.3 | 2.7; 8.1 |

The newer incident run was not cold: 5.5 GB stayed in the page cache. So only that row gained, and its gain may be overstated. The latencies and the summary got worse, although
each change had gained in its own micro benchmark.

## Two experiments whose code is lost

An event loop for the HTTP ingress, and a [warm-up of the replay engine](replay-speed.md), were unfinished. They stayed on branches that were never pushed, and those no longer exist.
Merge an unfinished branch with `git merge -s ours` as soon as it is abandoned.
