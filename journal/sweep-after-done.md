# The sweep after `done`

This entry is model-written.

## Problem

After the commit, a removal waited for every shard's sweep. On a scaled `small.yaml` (below) that was 0.6 s of the 1.1 s after the plan, and the busiest shard worked
for only 139 ms of it. The rest were the pauses that protect live calls. No call can see a value that awaits its compensation, so nobody gains by that wait.

## Options

Only the last was built.

| option | verdict |
|---|---|
| Sweep at full speed | It takes the CPU just when the held calls are due, and its time still grows with the closure. |
| Append the staged compensations to the streams, and apply them as an overlay in reads, recovery, standbys, snapshots, splits and folds | Every compensation is logged twice, also those that a later round withdraws, and every reader of a stream changes. It would spare a shard that crashes in mid-sweep the wait for a new feed. |
| **Count the committed closure as the durable form of the compensations** | Chosen. A shard that restarts in mid-sweep already serves nothing until its group has derived the feed again. No format of a stream or a store changes. |

A shard reports a **settlement** once its activation, its effects' statuses, its reconcilers and its dropped children are durable. The coordinator logs that, and shows `done`.
Its own state machine still waits for the sweeps, so the next repair, a move, expiry and the reports need no change.

- A feed of up to 32 KiB is swept at once, since a second entry in the metadata log would take longer.
- A large sweep starts after its shard's settlement, so that its records do not delay the statuses. The ramp-up and the work share begin there.
- The work used to start as long after the activation as the hold had taken, and only at a tick of 50 ms. Now only a large sweep waits for that.

## Result

```sh
bin/untaint bench --profile profiles/small.yaml --set history.generated=true --set history.commands=150000 --set population.sellers=100 \
  --set population.buyers=20000 --set cluster.log_groups=2 --set traffic.requests_per_second=200 --set timing.warmup_seconds=5 --set repair.reconcile_payouts=false
```

That removes about 29,200 requests and changes 18,800 fields. The two commits alternated on 4 cores of a machine with a load average near 80, so the times are noisy.
All six runs were verified, with a worst window of 1.0. The changes were not timed one by one, but the second row isolates the sweep.

| runs 1, 2, 3 | ff410d87 | ab27f509 |
|---|---|---|
| from the plan to `done`, s | 1.18, 1.25, 1.90 | 0.96, 0.68, 0.80 |
| from the plan to the end of the sweep, s | the same | 1.36, 1.25, 1.31 |
| longest hold, ms | 57, 54, 149 | 104, 41, 47 |

In the first new run, two staging rounds took 265 ms, the fenced round 49, the commit about 30, and the settlement 280. The shard with the emails worked for 145 ms of that, while the
others swept on the same cores. The roofline after the fence is five log commits, or about 50 ms here. Not tried: starting all sweeps only after `done`, and fencing after a round of 100 ms
instead of 50. The 0.25 s that a removal of `medium.yaml` had [lost since 4a12fc92](replay-benchmark.md) was not bisected.

## What it costs

- The check of each field's version, which guards against a wrong feed, now follows `done`. The key stays inaccessible, and `blocked_on` names the shard.
- `changed_fields` is an upper bound until the sweep ends. A containment's effects, the summary and the worklist wait for that end, as they did.

## What went wrong

The bound of a small feed was first only a part of the memory budget. With the default heap of a large machine that was several MiB, so the first run never settled.
