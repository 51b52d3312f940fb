# Replays in the benchmark

**Problem.** A replay's figures count only if it is verified, and `distributed.yaml` has 104 million steps. And Tamberlo is modelled as the docs advise, so it
says nothing about the applications that need a replay most. [The last section](#on-an-idle-machine) has the latest figures.

## Verifying 100 million steps

| option | result |
|---|---|
| `ReplayOracle` as it is | Not run. It decodes every step three times on one thread, and keeps the call trees of all reruns: by estimate, 15 minutes and 16 GB for those trees. |
| One oracle per seller | Not built. The fee counter and the supporting services connect all sellers, so it needs a global check anyway. |
| **Serial passes over the reported requests only** | Chosen: `ScopedReplayOracle`. Each key has an encoded log of all its steps, which a pass applies up to its present timestamp. A step outside the scope must observe the same in both histories, so the report is not trusted. |

Originals are reproduced on other threads. The claimed stops determine R of every pass, so three passes run at once.

On `medium.yaml` (11.6 million steps, 199,000 reruns), the export from 2 groups takes 23 to 30 s and the pass 18 to 20 s. A generated history of 9.5 million steps
had 0.72 GB of live heap during the pass. So `distributed.yaml` should need about 10 GB and 5 to 7 minutes. That is an extrapolation.

Limits: only the last pass checks the steps outside the scope, so a stop that needs a passing difference in a request which is finally unchanged would be rejected.
Tamberlo's effects stay in the shard's process, so the shards' records of attempts stand in for a sink. No benchmark run has had a stop yet; only unit tests cover those.

The first check of transfers was wrong: a seller's `paid_out` exceeded the attempted transfers by 34,918 cents. A payout that had found an empty balance now
had one, and its transfer was `held`. The check now counts held transfers.

## The ordinary style

It is verified from outside, by arithmetic on the clients' records and a real HTTP sink, so it would also show an error that the engine and the oracle share.
A removal fails that audit. What the application needs:

- **A pinned counter.** Buyers have their order numbers.
- **A reconciler that sends.** It cannot read, so a child request updates the JSON record.
- **Retries under the same `Idempotency-Key`.** With only the application's own key, a replay would remove a first attempt that failed midway, and the pin would stop a retry that depends on it.
- **A retry after 409.** In one run at a load average above 50, 43 checkouts outlasted three drains, and the cutover aborted them. They were not acknowledged, and run
  anew. They count as removed requests, and leave gaps in the numbers. Three later runs on 4 cores, with 300 sellers per payout run, had 1 to 3 removed requests each, and passed.
- **Effects on a key that a new run shares.** Pairing is per key, and a new run takes a new number. So the confirmation is emitted on the buyer's key, not on the order's.

## Speed

A replay of `medium.yaml` misses its target by a factor of 3. Its first round takes 30 to 42 s, the second 5 to 7 s, and the third about 1 s.
[The engine's journal](replay-engine.md#speed) has the profile.

The payouts' reconciler also runs in a removal, once per removed transfer. With it, the removal took 5.3 s and held calls for 1 to 1.9 s. An earlier commit without
it took 3.4 s and 70 ms. These were not alternating runs, so the cause is probable and not isolated. `repair.reconcile_payouts=false` gives the earlier workload.

## The demo

On 2 busy cores, a replay of the earlier demo (6,000 commands, 300 requests/s) took 37 s, and its removal 3 s. So the demo has 1,500 commands and 60 requests/s.
Run side by side, once, the earlier and the present demo each took 49 s.

## The second definition

The sections above describe commit 507e7431. This one is model-written, about the port to the rules in which a repair starts no effect.

- Tamberlo's replay is applied with two confirmations, and the verification compares those that it required with the oracle's. Held effects stay held.
  Its sends have no delay, so the oracle needs no cutover timestamp. The senders of stopped children join the scope, since an aborted child is sent again as a new one.
- The ordinary marketplace is applied with `release_held` and no confirmation. Its audit is unchanged.
- Tamberlo's gateway commands are now `RESUBMITTABLE`, so each waits for one more commit, and a removal runs the payouts' reconciler. **Figures of this workload are therefore not
  comparable with those of 4a12fc92.**
- Left out, as speed work: the ramp-up, the balancing of log groups, the restart before a cold repair, and the new microbenchmarks.

### An aborted payout run

A nightly run calls each seller in turn, so a cutover often aborts one. Its client repeats it under the same key, and the new run finds other balances.

| the new run's transfer to a seller who was already paid | result |
|---|---|
| Withheld, and listed | The handler has booked it, but the bank never pays: 14 and 10 of 40 accounts were wrong. |
| Withheld, and released by the operator | The money is right, but 9 sellers got two transfers with one reference. |
| **Paired with the aborted run's transfer as `changed`, and reconciled** | Chosen. Nothing is executed, and the next night pays the difference. |

Transfers to the sellers that the aborted run did not reach are withheld, and the benchmark releases them. `AbortedPayoutTest` has both cases.

### Runs

All are `bin/untaint bench --profile profiles/PROFILE.yaml`, with `--set` for each parameter. Unless stated they had 4 cores, on a machine with a load average of 20 to 75,
so the times say nothing about speed. "Leader" is `faults.kill_log_leader`, "coordinator" is `faults.kill_coordinator`, a share is `faults.kill_shard_share`, and the time is `faults.delay_millis`.

| commit | profile and parameters | killed | reruns, removed honest | repair | result |
|---|---|---|---|---|---|
| 59863d55 with the port | `ordinary`, `history_orders=2000 orders_per_night=250 orders_per_second=50` | | 2,692, 0 | over 60 s | **Timed out.** The cores served only about 50 orders/s without a repair. |
| a85cb762 | `ordinary`, A: `history_orders=1500 orders_per_night=200 orders_per_second=15 concurrency=32`, and `log_groups=1` | leader, 0.3, 3 s | 1,378, 1 | 35 s | **Failed**: 14 wrong accounts |
| f9480658 | `ordinary`, A | coordinator, 0.5, 12 s | 1,718, 1 | 62 s | **Failed**: 10 wrong accounts |
| bd491125 | `ordinary`, A and `log_groups=1` | leader, 0.3, 3 s | 1,403, 0 | 37 s | verified, but no run was aborted |
| bd491125 | `ordinary`, B: `seed=2 history_orders=600 sellers=150 listings_per_seller=2 orders_per_night=60 orders_per_second=15 concurrency=32 log_groups=1` | leader, 0.3, 3 s | 305, 4 | 20 s | **Failed**: 9 repeated effects |
| bd491125 | `ordinary`, `orders_per_second=10 concurrency=64` | leader, 0.3, 20 s | 11,021, 0 | 95 s | verified |
| dd6088b1 | `ordinary`, B | leader, 0.3, 3 s | 333, 4 | 22 s | verified |
| 398531b6 | `ordinary`, `seed=3 orders_per_second=40` | leader, coordinator, 0.3, 30 s | 14,662, 0 | 142 s | verified |
| 2d5f3467 | `small`, `repair.mode=replay history.commands=12000 traffic.requests_per_second=100` | leader, 0.3, 3 s | 4,833, 2 | 37 s | verified |
| 5b83a570 | `medium`, `repair.mode=replay history.generated=true history.commands=30000 history.concurrency=100 traffic.requests_per_second=60`, 5 s of warm-up and baseline, and shards with `-XX:TieredStopAtLevel=1` | | 6,704, 5 | 121 s | verified |
| 33cdbb9c | `small`, a removal, `history.commands=12000 traffic.requests_per_second=100` | `faults.kill_hot_key_hosts` | 0, 4,888 | 6 s | verified |

Not run: a replay of `medium.yaml` at its size.

In the run of 398531b6, the status had 91 removed requests at the start of `staging`, and 60 at the end. So a plan's count of lost requests can be too high for a while. The cause was not examined.

## On an idle machine

This section is model-written. Each comparison ran on an idle 32-core machine, a virtual AMD EPYC on a shared host. Its two sides alternated, three times each,
with a new cluster for each run and no warm-up run. The tables have every run.

### A removal, against 4a12fc92

```sh
UNTAINT_JAVA_OPTIONS=-Xmx8g bin/untaint bench --profile profiles/medium.yaml --output result.json --set history.commands=500000
```

The history is **half** of the profile's. So that both commits run the same workload, cfa756ff was built without `RESUBMITTABLE` in Tamberlo's `Gateway.java`
and `Notification.java`, and ran with `--set repair.reconcile_payouts=false`. All six runs were verified. During the first run of 4a12fc92 the cores waited
1,109 s in total for the host, and during each other run less than 8 s.

| figure: runs 1, 2, 3 | 4a12fc92 | cfa756ff | ratio of the medians |
|---|---|---|---|
| `tainted_requests` | 139,433, 139,072, 139,073 | 139,681, 139,341, 138,641 | 1.00 |
| `repair_seconds` | 3.04, 2.75, 2.81 | 3.20, 2.89, 3.13 | **1.11** |
| `plan_seconds` | 1.68, 1.38, 1.44 | 1.60, 1.36, 1.51 | 1.05 |
| their difference | 1.35, 1.37, 1.37 | 1.61, 1.53, 1.62 | **1.17** |
| `longest_hold_millis` | 73, 43, 45 | 95, 52, 108 | **2.1** |
| `untainted_throughput_ratio`, `worst_window_ratio` | all 1.000 | all 1.000 | |
| query p99 during the repair, ms | 99, 188, 150 | 151, 152, 135 | 1.01 |
| command p99 during the repair, ms | 399, 576, 535 | 660, 523, 573 | 1.07 |
| `achieved_rate` | 10,057, 10,058, 10,058 | 10,058, 10,057, 10,057 | 1.00 |
| `cpu_micros_per_call` | 119.8, 111.9, 113.2 | 111.3, 116.6, 115.7 | 1.02 |
| of that, in the shards | 87.6, 82.6, 82.7 | 82.9, 86.7, 85.4 | 1.03 |
| in the log nodes | 32.2, 29.3, 30.5 | 28.4, 29.9, 30.3 | 0.98 |
| `log_bytes_per_call` | 37.1, 38.5, 38.6 | 38.3, 39.6, 37.7 | 0.99 |
| `query_p50_millis` | 7.9, 7.1, 7.4 | 6.8, 8.1, 7.7 | 1.04 |
| `query_p99_millis` | 22.7, 20.0, 21.2 | 20.1, 22.0, 21.8 | 1.03 |
| `command_p50_millis` | 31.7, 28.6, 29.9 | 28.2, 31.9, 30.7 | 1.03 |
| `command_p99_millis` | 58.4, 55.0, 55.9 | 57.0, 60.6, 58.7 | **1.05** |
| responses with 429 before the repair, of about 351,700 | 245, 307, 264 | 327, 572, 336 | **1.27** |
| `history_load_seconds` | 112, 60, 66 | 68, 63, 63 | 0.96 |

A bold ratio means that the median of cfa756ff is above the range of 4a12fc92. A user request has 9.98 calls on both sides.

- **The removal is slower**, in each of the three pairs. The plan takes about as long, and the part after it 0.25 s longer. The longest hold is longer in each pair too,
  and stays below the target of 250 ms. The runs were not profiled, so the cause is unknown, and so is whether the difference grows with the closure.
- The medians of CPU, history bytes and three of the four latencies before the repair are within the range of 4a12fc92. That of the command p99 is 0.3 ms above it.
  Three runs cannot exclude a cost of a few percent, and the disturbed first run widens most of those ranges.

### A replay of the ordinary marketplace

`bin/untaint bench --profile profiles/ordinary.yaml --output result.json` ran at commit cfa756ff, at the profile's 200 orders/s. The faults are
`--set faults.kill_log_leader=true --set faults.kill_shard_share=0.3`. They kill a log leader and three service processes 1 s into the repair, while it is `tracing`.
Those served again 6 to 7 s later.

| faults | run | `repair_seconds` | reruns | `longest_hold_millis` | orders | of those, during the repair | lost orders | removed honest requests | result |
|---|---|---|---|---|---|---|---|---|---|
| no | 1 | 11.9 | 12,607 | 412 | 18,692 | 2,360 | 0 | 0 | verified |
| no | 2 | 9.9 | 12,308 | 394 | 18,306 | 1,969 | 0 | 0 | verified |
| no | 3 | 8.5 | 12,095 | 313 | 18,033 | 1,692 | 0 | 0 | verified |
| yes | 1 | 13.5 | 12,947 | 360 | 19,051 | 2,701 | 0 | 0 | verified |
| yes | 2 | 13.2 | 12,879 | 420 | 18,987 | 2,612 | 0 | 0 | verified |
| yes | 3 | 12.0 | 12,707 | 336 | 18,743 | 2,396 | 0 | 0 | verified |

No check had an error. Every longest hold is above the 250 ms that is the target of a removal.

The same kills came later, near the cutover, with `--set faults.delay_millis`. The state is the one that polling saw at the kill. All six runs were verified, with no
lost order and no removed honest request. This host was busier: the last column is the total time that the cores waited for it, which was at most 15 s in the table above.

| `faults.delay_millis` | run | state at the kill | `repair_seconds` | reruns | `longest_hold_millis` | orders | of those, during the repair | wait, s |
|---|---|---|---|---|---|---|---|---|
| 7,500 | 1 | `tracing` | 23.1 | 14,399 | 654 | 20,954 | 4,570 | 114 |
| 7,500 | 2 | at the start of `staging`, and then `tracing` again | 18.8 | 13,836 | 365 | 20,112 | 3,750 | 28 |
| 7,500 | 3 | `tracing` | 18.5 | 13,773 | 407 | 20,053 | 3,696 | 1 |
| 8,500 | 1 | `tracing` | 22.9 | 14,526 | 434 | 20,931 | 4,527 | 144 |
| 8,500 | 2 | between `fencing` and `applying` | 10.8 | 12,215 | 1,388 | 19,080 | 1,974 | 5 |
| 8,500 | 3 | `tracing` | 21.0 | 14,192 | 435 | 20,556 | 4,191 | 43 |

So only one run had its kills in the cutover. All 12 replays had the profile's seed, and those with faults killed the same four nodes.

### After the first speed work

The same command and machine type, alternately, with all six runs verified and no order lost. `2d33fb13` skips unchanged leaves, and asks one group for a caller.

| runs 1, 2, 3 | `ea9fb750` | `2d33fb13` |
|---|---|---|
| `repair_seconds` | 11.6, 10.2, 9.9 | 8.9, 9.8, 8.8 |
| of that, the first round | 8.7, 8.0, 7.6 | 6.7, 7.4, 6.6 |
| `longest_hold_millis` | 341, 348, 314 | 340, 324, 348 |

The first round is three quarters of the time, at 0.55 ms for each of 12,200 reruns. The drain and the fenced round take 90 ms of the hold, so most of it comes after them.
