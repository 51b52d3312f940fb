# Earlier measurements

These runs predate the versioned history, the standbys and the present tracer. The first has been superseded in [Performance](../docs/performance.md), which describes the
machines. The others have not been repeated. Unless a section says otherwise, one 32-core machine ran every node and the load generator.

## The incident at peak load

`distributed.yaml` has the workload of `full.yaml`, 6,000 forged requests among 10 million commands, on 264 shards and 24 log groups. It ran at
45,000 requests/s on 24 log machines of 8 cores, 80 service machines of 4 cores and 4 load generators, without TLS. `--service-hosts` named a
host for each shard, chosen to balance the calls. Each column is one verified run, and the first repair of new JVMs.

The explosion has the workload of `explosion.yaml` on the same cluster: `--set history.commands=36000000 --set attack.config_field=terms_version`,
with 7 GiB of heap per log node instead of 4.

| figure | target | run 1, commit `870cfa9` | run 2, `b0fc28c` | explosion, `b0fc28c` |
|---|---|---|---|---|
| `tainted_requests` | at least 2,000,000; 20,000,000 | 2,299,304 | 2,313,038 | 26,932,778 |
| `changed_fields` | | 1,526,670 | 1,533,367 | 35,371,263 |
| `plan_seconds` | | 3.7 | 5.0 | 43.9 |
| `repair_seconds` | 10; 12 times as long | 6.1 | 7.4 | 63.8, or 8.7 times run 2 |
| `untainted_throughput_ratio` | 0.95 | 0.998 | 1.000 | 0.999 |
| `worst_window_ratio` | 0.80 | 0.990 | 1.000 | 0.981 |
| `longest_hold_millis` | 250 | 207 | 146 | 247 |
| `achieved_rate` | | 44,961 | 44,940 | 44,942 |
| query p99 before / during, ms | | 89 / 638 | 120 / 210 | 130 / 176 |
| command p99 before / during, ms | | 172 / 817 | 205 / 339 | 336 / 658 |
| `cpu_micros_per_call` | 70 | 161, **missed** | 149, **missed** | 140, **missed** |
| `log_bytes_per_call` | 64 | 42 | 42 | 41 |

- CPU per call grows with the shards and the groups, because fewer messages share a packet or a log entry. In run 2 the shards used 102 µs and
  the 72 log nodes 47.
- The runs had different machines, and we did not find out why run 2 traced more slowly. Nine processes of run 1 had a profiler attached.
- All three predate the [prediction of writes](overlapped-reads.md) and the bound on effects per tracer phase.

## 1,000 shards on one machine

`bin/untaint bench --profile profiles/thousand-local.yaml --output result.json` runs the 1,000 shards of `thousand.yaml` and 12 log nodes on one
32-core virtual machine, at 150 requests/s. This is one verified run, which shared the machine with other work. It shows that the cluster works at
this size. Its latencies are those of a saturated machine.

| figure | measured |
|---|---|
| time until all 1,012 processes serve, with 64 starting at a time | 141 s |
| private memory: in all, and a shard's median | 68 GiB, 66 MiB |
| `tainted_requests`, `repair_seconds` | 3,112, 6.0 |
| `untainted_throughput_ratio`, `worst_window_ratio` | 0.965, 0.887 |
| `longest_hold_millis` | 440 |
| query p99, command p99 before the repair, ms | 135, 196 |

The first queries make every shard load and compile code at once. That starved the log nodes for about 10 s of the warm-up: all four groups lost
their leader, and 2,025 requests got 503. No request failed during the repair.

## A log leader killed at peak load

This kills one of the four leaders 1 s into the repair, at 45,000 requests/s, and starts it 3 s later. Its history is **shorter** than the profile's.

```sh
UNTAINT_JAVA_OPTIONS=-Xmx10g bin/untaint bench --profile profiles/full.yaml --output result.json \
  --set history.commands=600000 --set faults.kill_log_leader=true
```

| figure | median (range) of 3 runs at commit `a7e2f28` | target |
|---|---|---|
| `achieved_rate`, of 44,916 offered | 44,856 (44,854-44,861) | |
| `cpu_micros_per_call` | 45.6 (45.4-45.9) | 70 |
| query p99 before / during the repair, ms | 33 (33-34) / 805 (785-835) | |
| command p99 before / during the repair, ms | 106 (102-106) / 1,391 (1,250-1,430) | |
| `tainted_requests` | 514,486 (511,204-518,234) | |
| `repair_seconds` | 16.9 (16.2-18.7) | |
| `untainted_throughput_ratio` | 0.966 (0.963-0.968) | 0.70 |
| `worst_window_ratio` | 0.892 (0.884-0.899) | |
| `longest_hold_millis` | 152 (139-193) | |
| responses with 429, from 5 s before the repair to 3 s after it | 1.5% (1.3-1.9%) | |

## `full.yaml` on one machine

One machine carries the load of `full.yaml`, but not the load and its repair. The cores were about 90% busy while tracing, so the tracer
[gave way](repair-pacing.md) to live traffic. This is one verified run of the unchanged profile, at commit `b0fc28c`, with 125 GiB of memory.

| figure | measured | target |
|---|---|---|
| `achieved_rate`, of 44,913 offered | 44,518 | |
| `cpu_micros_per_call` | 52.5 | 70 |
| query p99, command p99 before the repair, ms | 373, 848 | |
| `tainted_requests` | 2,590,115 | |
| `plan_seconds`, `repair_seconds` | 41.7, 70.0 | 10, **missed** |
| `untainted_throughput_ratio`, `worst_window_ratio` | 0.933, 0.207 | 0.95 and 0.80, **missed** |
| `longest_hold_millis` | 324 | 250, **missed** |

## Other shapes

`ShapesBenchmark DIRECTORY`, in `dev.untaint.benchmarks.micro`, runs the `script` application on two shards and one log group, with the
default JVM options. It checks the values before and after each repair, and the sizes of the reports. These are medians and ranges of 3 runs at
commit `c4def09`. Each shape runs once, on JVMs that are less than a minute old, so the figures include compilation.

| shape | measured |
|---|---|
| 90% commands with two writing steps, 32 closed-loop clients | 1,633 (1,575-2,192) requests/s |
| one command with 2,000 sequential calls that write, each of which waits for a commit | 7.0 (4.5-7.8) s |
| one query with 9,999 sequential calls | 3.0 (1.9-3.1) s |
| one command with 9,999 sequential calls that read | 2.4 (2.2-4.2) s |
| one command that sends 10,000 child requests, until all have run | 0.76 (0.67-0.81) s |
| one step that sets 100,000 fields | 0.64 (0.58-0.65) s |
| `get_all` of that key | 0.33 (0.31-0.34) s |
| 64 KiB values, 16 closed-loop clients | 460 (408-516) writes/s, 1,569 (1,328-1,775) reads/s |

| repair, in seconds | plan's summary | repair | summary | `changes` |
|---|---|---|---|---|
| 45,000 commands on 2,000 fields | 1.2 (1.0-1.3) | 0.43 (0.32-0.49) | 0.6 (0.5-0.6) | 0.08 (0.06-0.08) |
| the two commands with sequential calls | 0.4 (0.3-0.4) | 0.16 (0.13-0.20) | 0.1 (0.1-0.1) | 0.05 (0.04-0.05) |
| 10,000 child requests | 0.5 (0.4-0.5) | 0.33 (0.30-0.38) | 0.2 (0.2-0.2) | 0.08 (0.06-0.10) |
| a key with 100,000 fields | 0.8 (0.7-0.8) | 0.59 (0.50-0.64) | 0.7 (0.6-0.9) | 0.21 (0.16-0.28) |
| 2,000 values of 64 KiB | 2.2 (1.9-2.9) | 2.08 (1.80-2.36) | 2.2 (1.6-2.2) | 1.67 (1.24-2.08) |

Under `taskset` on 2 cores that other work also used, `bin/untaint demo` took 74 s, and `small.yaml` 104 s, in one run each.

On saturated cores, untainted traffic kept 84% of its throughput (79-94%, 9 runs) during a repair of 3 million fields, which took 31-41 s.
Commit `6ee8cd8` ran a `script` cluster of 4 services and 800 closed-loop connections, all under `taskset` on 7 cores, with three such runs side by side.
The baseline is the 10 s before the repair.
