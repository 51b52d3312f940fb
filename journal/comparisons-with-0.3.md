# Comparisons with 0.3.0

This entry is model-written. Each comparison alternates `76ec455c` and a later commit on an idle virtual machine with 32 AMD EPYC cores, three runs each, in the order shown. Every run of `bench` was verified.
The host has other tenants: the same commit took 35 to 65 s for one replay. So only the runs of one comparison can be compared.

## `medium.yaml` with `history.commands=500000`

| repair | later commit | `76ec455c`, s | later, s | ratio of the medians | goal |
|---|---|---|---|---|---|
| replay | `f9106a07`, before the speed work | 56.4, 37.1, 35.2 | 58.7, 43.2, 39.5 | 1.16, within the noise, though slower in each pair | |
| replay | `24c48d42` | 65.0, 52.7, 42.1 | 42.6, 38.4, 36.2 | **0.73** | 0.33, missed |
| removal with the reconciler | `ce92db99` | 4.87, 3.81, 3.72 | 3.76, 3.00, 3.14 | **0.82** | 0.7, missed |

| cost | `76ec455c` | later |
|---|---|---|
| the replay's throughput ratio | 0.99, 1.00, 1.00 | 1.00, 1.00, 1.00 |
| its longest hold, ms | 359, 286, 277 | 525, 609, 566. This figure now includes the wait for reconcilers after the activation, and we did not separate the two. |
| CPU per call before the removal, µs | 131, 111, 113 | 126, 119, 118. The two quiet pairs are 5 to 7% worse, perhaps through [the HTTP loop](backpressure.md). |

The removal's holds were not recorded, so its goal of 250 ms is not shown.

### Where the replay's time goes

The third pair, with 117,000 reruns in round 1.

| | `76ec455c` | `24c48d42` |
|---|---|---|
| round 1, s | 29.1 | 24.8 |
| round 2, further rounds and the fence, s | 6.6 and 2.9 | 5.3 and 2.5 |
| effects: the median shard, and the last, s | 0.05 and 3.3 | 0.05 and 3.4 |
| the machine in round 1: computing, kernel, idle | 72%, 8%, 18% | 67%, 9%, 22% |
| a leader's cores in round 1: engine, compilers, collector | 1.44, 1.24, 0.71 | 1.79, 0.55, 0.24 |
| all services' cores: replayed handlers, compilers | 1.58, 3.39 | 2.14, 2.50 |
| the limit of round 1: those CPU seconds, on the cores that they and the idle ones offer, s | 20 | 14 |

The last shard is `notification-0`, which pairs all changed emails on one thread. In round 1 the engines are inside a call for 81% of the time, but run on 1.8 cores each, and their threads wait 0.7 times as long for one.
Only 7,900 reruns have ended after 5 s. A third of the time would need less than half of this CPU, all of it in parallel, and a shorter tail.

## The yardstick

[The replay on 24 log groups](replay-exchange.md#the-yardstick), with 49,200 reruns. `76ec455c` lacks its profile, so both commits got it as `--set` options of `incident-local.yaml`, with log heaps of 3 GiB and without `SweeperThreshold`.

| | `76ec455c` | `90d7dc37` | ratio of the medians | goal |
|---|---|---|---|---|
| seconds | 20.0, 50.0, 14.5 | 14.2, 15.6, 14.2 | 0.71; the best runs are equal | |
| messages per rerun | 6.30, 40.95, 5.17 | 2.76, 2.98, 2.69 | **0.44** | 0.25, missed |
| CPU per rerun on log nodes, µs | 6,552, 16,025, 5,287 | 4,918, 5,261, 4,937 | **0.75** | 0.33, missed |
| on services, µs | 1,067, 1,430, 943 | 1,029, 1,060, 1,025 | 0.96 | |

The new runs vary far less. The old run of 50 s looks like [the collapse of the lead](replay-exchange.md#the-lead-collapsed), but its logs were not kept.

## Overload and faults

The first two rows are an open-loop load of three times the capacity, with unbounded connections. The zone is killed in a removal of `medium.yaml`, with 250,000 commands, 3,000 requests/s and two shards per service.

| | `76ec455c` | `422f115d` | goal |
|---|---|---|---|
| capacity, requests/s | 9,529, 11,867, 11,912 | 12,987, 13,035, 12,023 | |
| goodput | 64, 52, 53% | 55, 54, 63% | 80%, missed |
| a killed zone: seconds | 5.92, 6.09, 7.73 | 4.97, 5.11, 4.85 | |
| its throughput ratio | 0.70, 0.71, 0.56 | 0.74, 0.73, 0.73 | 0.70, met |
| its worst second | 0.15, 0.12, 0.13 | 0.14, 0.12, 0.14 | |
| its longest hold, ms | 346, 124, 921 | 512, 562, 479 | 250, missed |

Each gain is smaller than the range of the old runs. Both commands together took 8% more time and 12% more CPU on the new commit, for a reason that we did not find.

| a replay of 48,000 reruns on 3 groups, s | `76ec455c` | `d43ed2dc` |
|---|---|---|
| without a fault | 24.8, 23.6, 27.4 | 21.6, 25.8, 21.2 |
| with a leader killed halfway | 35.0, 39.4, 39.9 | 27.4, 32.1, 25.8 |
| the ratio; the goal is 1.25 | 1.41, 1.67, 1.46 | 1.27, 1.25, 1.22 |
