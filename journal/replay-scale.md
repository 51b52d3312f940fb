# A replay at full size

This entry is model-written. The goal was to replay the five-hour incident in 15 s. No replay had run on a generated history before.

**Result.** At `4b9479b2`, [the full-size run](full-size.md) replayed 1,484,944 requests in 457 s, and was verified. **That misses the goal by a factor of 30.** The leaders mostly
waited. [The probable cause](#the-run-waited-for-slow-shards) is fixed, but only measured in one process.

All other figures are from 6 cores of a machine with a load average of 50 to 210. They are single runs unless a list is given. Counts are exact, and CPU times vary by a third.

| name | history, from `IncidentBenchmark generate DIRECTORY` | reruns |
|---|---|---|
| sparse | `0.25`, with 280 shards | 13,209 |
| dense | the same with `attack.payout_rates=900 attack.loyalty_balances=280` | 100,620 |
| configuration | `0.05 attack.config_writes=20 traffic.command_weights.open_dispute=6` | 18,462 |

`IncidentBenchmark replay DIRECTORY 4 cold` runs 24 engines on one. It prints the **span** of the busiest: its CPU time if each of its threads had a core.

## Before the run

| problem | change | gain by itself |
|---|---|---|
| Each record is a page fault of its own, and the fee counter's are all on one thread. | An extent of 1 MiB is read directly at its third miss. | sparse: 32,000 major faults instead of 67,000, and 1.9 GB read instead of 1.5. No less time on this disk. |
| A fold read its field's next record at once, however far ahead. | That waits for the window (`deferredLink`). | 30,600 faults instead of 32,300 |
| Slices doubled before their work arrived, so the window covered half of the dense history. | A suspect counts as work at once, and the window is bounded. | dense, with 47 extents per engine: 6.5 GB read instead of 7.9 to 8.6. One pass is 2.1 GB. |
| Each engine kept every changed emit as objects: by extrapolation 640 MB. | They are encoded, and spill. | About 150 bytes are accounted for each, instead of 400. The heap was not measured apart. |
| A gateway's `at_least` of an absent field took a lookup in the snapshot. | A first rerun gets no prediction for it. | `ExpiredFields` was 4% of the engines' samples, and then about 1%. |
| One thread reads a hot key's records. | The others preload them. | The span fell from 0.64-0.73 to 0.62-0.66 of the busiest engine's CPU time, which is within the noise. |
| An engine ran for each message. | A busy one waits for more input. | sparse: 27,000 calls instead of 42,000. It sends about as many batches. |
| The throttle would have limited the fee counter to half of its replayed calls: about 60 of 4,500 adds per second. | A key whose writes mostly stay unchanged is spared. | Found by reading. |
| An engine with few keys saved each tentative change of the closure. | It waits until no peer has a fold. | Found by reading. |

The dense history has 18 KB of accounted memory per rerun in all engines, with their caches. Its busiest engine has 134 MB, and a span of 3.5 s when warm. So the estimate for the full size
was 2.6 GB, and 60 to 120 s. The heap of 7 GiB sufficed. The time was wrong, because the estimate had no latency in it.

## The run waited for slow shards

| phase | seconds |
|---|---|
| round 1 | 411 |
| round 2, with the backlog of live traffic | 26 |
| 18 further rounds, with two fences | 15 |
| from the commit to `done` | 4 |

In round 1 a leader's background threads ran 0.32 cores, waited for a core 0.52, and for the disk 0.06. The repair added 8,829 CPU seconds on the log machines, so their
idle cores bound it at 42 s. The busiest disk read 9 GB. Some machines lost half of their time to their host, and some shards took 0.5 to 2 s for a call.

The engines advanced by about 36 s of history per second, while the reruns per second rose from 1,500 to 7,500. So the limit was in history time. The window allowed each engine
24 slices of work after the oldest unfinished call. The disputes that read the forged setting are 45 per second of history, all found by one engine, so that is 55 s of history.
One slow shard therefore stopped all engines. A shard of `order`, which opens disputes, had outstanding tasks for 338 s.

The figures fit, but the run logged no window, so **this cause is inferred**. The status named the chain on `ledger/s224/payable`. A short lead would also be constant in history time.

| configuration, with `-DroundTripMillis=17 -DslowShardMillis=2000`, compiled by C1 | three at once, s | nearly alone, s |
|---|---|---|
| as in the run | 47.6 | 42.0 |
| The window counts waiting calls instead. | 40.2 | |
| Also, a shard with 8 tasks gets only full ones. At most 16 are in transit, and each had one or two calls. | 30.1 | 20.6 |

Both changes stayed. The first column had a limit of 8,192 waiting calls, and the second today's 4,096.

## Chains

`e3fc4897` had been [reverted](replay-speed.md#what-failed) because seed 7021546 did not end. A call added followers on one field, and then had to wait for another. On `5b37c935` the seed still
hangs. It passes there if a call first checks all its fields, and adds followers only if it starts. That is in again, and a call that is only a follower adds none.

| 1,000 links, in `ReplayCostTest` | executions before | after |
|---|---|---|
| every second has another input | 128,000 | 3,498, in 17 tasks |
| each input depends on the previous link | 4,891 | 5,723 |

Limiting followers by the lead gave 4,647 in the second row, but 487 tasks in the first.

## The hold

A held call waited for the pairing of up to 512 other keys. Now its key goes first, and pages start at 16 keys. These are alternating runs of `ordinary.yaml` with
`history_orders=6000 orders_per_second=40 orders_per_night=400`, all verified. A simulator shared the cores with most of them.

| runs 1, 2, 3 | before | after |
|---|---|---|
| `longest_hold_millis` | 704, 990, 872 | 437, 1,740, 617 |
| of that, the last drain and the fence | 254, 352, 240 | 230, 1,426, 384 |
| the rest | 450, 638, 632 | 207, 314, 233 |

The reconcilers of one key still run singly. The full-size run held calls for 2.6 s, without this change.

## Goals that are missed

`ReplayBenchmark DIRECTORY 2 4 medium history.commands=100000 history.distinct_queries=3` has 20,906 reruns. The prototypes are in `fa32f3a8`, behind system properties.

| CPU seconds of the fourth replay in a process | all threads | engines |
|---|---|---|
| 2 groups | 14.7 | 9.6 |
| prototype: a revision keeps only the input, and calls are not encoded | 15.8 | 8.3 |
| prototype: the executors' results are kept from the earlier replays | 14.3 | 9.5 |
| 24 groups | 27.8 | 12.1 |
| prototype: 24 groups, and changed emits are not broadcast | 30.5 | 13.5 |

| share of the engines' samples: dense, cold | |
|---|---|
| evaluating calls, with their task items | 28% |
| building and encoding revisions, and encoding calls | 12% |
| reading records, and the request index | 14% |
| creating the output, and deciding what to do next | 15% |
| folds | 6% |
| receiving batches and broadcasts | 5% |

| goal | state | what stands in the way |
|---|---|---|
| 150 µs per rerun | 700 µs, of which the engines have 460. A first replay takes 2,650. | A rerun has 6.5 executions, and the profile is flat. Without most of the encoding, the engines gain 13%. |
| 24 groups at 1.15 times the CPU of 2 | 1.9 times; the engines alone 1.3 | 29,000 calls instead of 300, and their tasks. The broadcast of emits is not the cause. |
| a million links in 4 s | 200,000 take 5.8 CPU seconds, of which the key's thread has 3.2. | A quarter of that thread builds and encodes revisions. The first prototype leaves 2.7 s. |
| 1,000 links in separate calls in 0.3 s | 0.36 to 0.70 s on this machine, and 0.59 to 0.78 s without the engine's intervals | About 100 calls of the engines. It is linear: 20,000 links take 245. |
| a leader's failure costs at most half as much again | All engines still start again. Not measured on a cluster. | Kept results save 3%, since the engines have most of the work. A restart would have to keep their overlay. |
| `medium.yaml` in 5 s, `incident-local.yaml` in 3 s | Not run at their size. | |

## What failed

| attempt | result |
|---|---|
| A bound on the work since the oldest unfinished call | It was meant to keep the extents cached, and probably caused the 457 s. It started at 4 slices, and was raised to 24 just before the run. |
| Not announcing small moves of the window | 105,000 batches instead of 160,000, but the dependent chain above took 7,699 executions. |
| An allowance for repeated runs before the lead shrinks (`7a79a0a9`) | No gain, on a history that fits two windows. Leads do fall to 11-60 s of the dense history while only 5 to 15% of the runs are repeated, so it may matter at full size. |

## Two refusals in the simulator

About 8,000 new seeds of `--all-repairs` had two failures. In both, a repair was refused with "the repair reaches back past retention".

| seed | cause |
|---|---|
| 35200874, at `75109696` | The selector named two expired requests, so the refusal was right. `CancellationCheck` had overlooked named ids, and now counts them. |
| 35320218, at `68367903` | **Fixed**: [an expired new child saw a difference](bugs/expired-new-child-refuses-replay.md). |
