# The speed of a replay

This entry is model-written. The goal was 150 µs of CPU per rerun request, and 0.3 s for a chain of 1,000 links whose `get` and `set` are in separate calls.

`ReplayBenchmark` runs the engines and the executors in one process, without a network, a log or the oracle. All its figures are from 3 cores of a machine with a load average of 25 to 90, so only ratios and counts are
comparable. The history is `ReplayBenchmark DIRECTORY 2 5 medium history.commands=100000`, with 20,906 reruns.

## Profile

| share of the samples | before | after |
|---|---|---|
| decompressing pages of the history | 35% | 13% |
| evaluating calls | 29% | 31% |
| encoding calls and revisions | 12% | 16% |
| executors | 5% | 8% |

What is left is flat. A rerun request has about five changed calls, and two to three evaluations for each.

| CPU seconds of three alternating processes | `c0f004cc` | with the shared page cache, the changes below and the reverted batching |
|---|---|---|
| first replay | 59.6, 59.2, 58.6 | 56.3, 47.6, 57.7 |
| fifth replay | 24.2, 21.1, 25.6 | 13.7, 13.2, 14.4 |

**A first replay has hardly gained, and every real one is a first.** The optimizing compiler alone ran for 39 s. The warm figure is 650 µs per request on this machine, so the goal is missed.

## What stayed

| change | gain by itself |
|---|---|
| An unchanged callee with one step reports from its record, and a callee without calls is not run on its record (`UnchangedLeaves`). | 140,000 executions instead of 200,000. Its CPU time was not measured apart from the page cache's. |
| A callee asks the group that its resume point or its request's id names, before all others. | With 24 groups, finding callers is now 2% of the samples. There is no earlier profile. So no record got its caller's key. |
| The fold guesses that a `set` shifts like the `get` before it (`ShiftedPuts`). | `split_chain 1000` takes 104 calls of the engines instead of 12,010, and 0.29 s instead of 1.8 s, without a network. 20,000 links take 238 calls and 2.3 s. |

The guess helps only integers that shift. A JSON record that is read and written in separate calls still needs several round trips per link.

Random programs rarely have such a counter, so 300 seeds also ran on a variant that guesses every put after a read. Three failed: a `get_all` that had seen a guess was not checked again when the guess ended.
After that fix, 600 seeds of the variant passed. The first version also took each confirmed guess for a wrong one, and gained a factor of only 9.

## What failed

**One batch for many changed links** (`e3fc4897`, reverted). On an idle machine, the first round of `ordinary.yaml` takes 7 of its 9 s. A model of that workload showed why: each order gives a seller's account another input,
and each such change passes through all later links of that account by itself.

| model of 15,000 orders, with one network hop per tick | executions | of the account's handler | ticks |
|---|---|---|---|
| the engine | 96,764 | 70,902 | 143 |
| a stricter bound on the lead | 83,116 | 57,723 | 1,174 |
| tasks sorted by timestamp | 94,012 | 68,357 | 118 |
| the later links run with the first changed one, and wait while its task is outstanding | 46,184 | 22,769 | 45 |

A chain of 1,000 links of which every second has another input took 3,500 executions instead of 128,000. The lead does not bound that case, since each validation folds the earlier nodes.

The change passed 300 seeds. But in seed 7021546 of `--all-repairs --scale membership`, on `5b37c935`, a waiting call was made speculative and evaluated again without end, which filled the heap. The probable cause is that a call
schedules its followers on one field before another field makes it wait. [A later entry](replay-scale.md#chains) confirms it, and has the fix.

**A warm-up** like the tracer's, on the node's own history and with an imitated executor, took 17 CPU seconds. The first replay then took 44 and 52 CPU seconds instead of 60 and 70. It was not measured on a cluster, where every
log node would pay for it, and so was left out.

## Not reached

[A later entry](replay-scale.md) has the present state of these goals.

| goal | state |
|---|---|
| 24 groups at 1.15 times the CPU of 2 | About 1.5 times, in single runs. The benchmark makes 30,000 calls of the engines instead of 400, since no network delay batches their messages. |
| a million links in one call each, in 4 s | 200,000 take 4.8 s, all on the thread of one key. No redesign was tried. |
| `medium.yaml` in 5 s, `incident-local.yaml` in 3 s | Not run. |
| a hold of 250 ms | `ordinary.yaml` held calls for 324 to 348 ms at `2d33fb13`, of which about 280 ms follow the fenced round. Reconcilers still run singly. |
| keeping work when a leader fails; evaluation on the service machines; progress and the awaited chain in the status; sums for callees that only add; prefetching | Not built. |
