# Repairs that could not finish

## Problem

A shard kept its feed on the heap, evaluated operations after the commit, and applied a key in one event. A feed of 600 MB made a shard
with 512 MiB crash in a loop, a clean value of 45 MB blocked its shard for good, and three million fields of one key cost the lease.
A committed repair cannot be cancelled, so each also blocked all later ones.

All figures are from a shared 32-core machine at a load average of 25 to 50. Those of whole repairs are single runs.

## Decisions

| question | choice | rejected, by reasoning |
|---|---|---|
| Where does a large feed go? | Beyond a quarter of the heap, all of it moves to a second RocksDB, which is deleted afterwards. | The shard's own store: cleaning up needs a delete per entry, and a recovery may wipe it. Chunks in a file: the index still grows with the feed. Only the overflow: a key would be in two places. |
| When are operations evaluated? | At staging, in the background, one chunk at a time. Only the value is kept. | After the commit, a failure has no remedy. |
| What about a clean value of 45 MB? | The repair is cancelled before its commit. | Several records per value: no step could read or delete the result. |
| And if that shard is down? | The commit waits for a shard that has operations to evaluate. | Committing without it brings the fault back. |
| How is a wide key accessed during its sweep? | Calls wait, the key goes first, and each slice restarts their timeouts. | Compensating single fields on access: a `get_all` or a new field needs the whole key, and a step cannot wait halfway. |

A count of fields does not bound a slice: 500 forged values of 1 MB have a tiny feed, but their records hold the values before. So the feed now
carries the size of the real value.

We expected a feed on disk to cover effects too. It did not: 100 compensable effects of 4 MB killed a shard with 384 MiB after the
commit, because running compensators were bounded only by count. With a bound of 8 MiB, that repair takes 11 s.

## Results

| whole repair, shard with 384 MiB | sweep, s | slowest command on another key, s |
|---|---|---|
| 3,000,000 fields of one key, from disk | 13.7 | 0.27 |
| 500 forged values of 1 MB in one key | 5.1 | 0.14 |

A command on the key of three million fields waited 13.4 s, and got the right values.

`SweepBenchmark`, both versions side by side, three runs each:

| shape | staging before, s | staging now, s | sweep before, s | sweep now, s | query p99 before, ms | query p99 now, ms |
|---|---|---|---|---|---|---|
| `ledger 1000000` | 0.68-0.88 | 0.81-0.96 | 4.19, 4.86, 6.46 | 4.23, 4.88, 6.55 | 11-22 | 10-21 |
| `notification 1000000` | 0.75-0.81 | 0.72-0.83 | 0.22-0.24 | 0.22-0.23 | 5-9 | 6-9 |
| `wide 300000` | 0.77-0.80 | 1.33-1.47 | 1.46-1.63 | 1.46-2.06 | 475-639 | 114-137 |
| `large 2000` | 0.28-0.31 | 0.29-0.31 | 0.91-0.93 | 0.80-0.85 | 23-41 | 13-16 |

Staging a wide key is slower, presumably because its fields are now kept sorted, so that each slice reads a short range of the store.

## Wide steps

2,000 steps that each add to 500 fields took 110 s to trace: every counter parsed every step. Folds had a cache of decoded steps, but it was LRU under
a cyclic scan, so beyond its size it never hit, and 32 of them could take 4 GiB between two checks of the memory budget.

Counters and folds now share a compact index per step, the caches share a quarter of the budget, and a field pauses after one cache's
worth of steps until the others have caught up. 16 such keys took 5.8 s on log nodes with 768 MiB. We first gave each cache a fixed 2 MiB, and
dropped that: a paused field keeps its timeline, so three steps of 50,000 fields would have kept one for every field.
