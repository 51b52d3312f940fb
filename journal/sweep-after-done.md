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

## What it costs

- The check of each field's version, which guards against a wrong feed, now follows `done`. The key stays inaccessible, and `blocked_on` names the shard.
- `changed_fields` is an upper bound until the sweep ends. A containment's effects, the summary and the worklist wait for that end, as they did.

## What went wrong

The bound of a small feed was first only a part of the memory budget. With the default heap of a large machine that was several MiB, so the first run never settled.
