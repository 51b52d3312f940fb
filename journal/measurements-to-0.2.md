# Measurements up to release 0.2.0

This was the manual's page on performance. It had become a diary of runs on 19 commits, so [that page](../docs/performance.md) now has only the latest figure of each kind.

[Benchmark](../docs/benchmark.md) defines the workload and the figures, and has the commands for several machines. [Sizing](../docs/sizing.md) extrapolates from them.

## Hardware

The machines are AMD EPYC virtual machines with 4 GiB per core, on shared hosts. Their speeds differ by up to a factor of 2. Their
network is a tunnel in user space, with a round trip of 3 ms when idle and about 8 ms under load. It takes a third or more of a busy
machine's CPU, so latencies and CPU per call are far above those of a real network. An fsync takes under 1 ms.

## The five-hour incident

**`incident.yaml` has no verified run.** One run on 72 log machines of 4 cores ended just before its verdict. From a cold disk, at 45,000 requests/s, it
undid 2.0 million of 162 million commands in 31 s, which **misses** the target of 5 s. Tracing took 28 s of that. The summary has not been timed at this size.
[The journal](incident-benchmark.md#the-run-at-full-size) has the method and the other unverified figures.

The next section is about a history of 19 minutes that was in the page cache, and about earlier commits.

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

![Throughput and latency through run 2](plots/repair.svg)

### On 1,000 shards

**These figures are of release 0.1.0**, and have not been measured again. `thousand.yaml` ran the same incident on 24 log machines of 8 cores and 89
service machines of 4 to 8 cores (464 in all), without the AOT cache or the optimizing compiler. The six shards with the hottest keys had a machine each.
All 1,000, started at once, served within 30 s. Each column is one verified run.

The faults are `--set faults.kill_log_leader=true --set faults.kill_coordinator=true --set faults.kill_shard_share=0.01`, which kills those nodes
1 s into the repair and starts them 3 s later. That run had **a shorter history**, `--set history.commands=1500000`, and one machine fewer.

| figure | target; with faults | without faults | with faults |
|---|---|---|---|
| `tainted_requests` | at least 2,000,000 | 2,318,698 | 528,934 |
| `repair_seconds`, with the time that shards were down | 10; 30 | 11.0, **missed** | 12.3 |
| `untainted_throughput_ratio` | 0.95; 0.70 | 0.999 | 0.950 |
| `worst_window_ratio` | | 0.995 | 0.923 |
| `longest_hold_millis` | 500; none | 909, **missed** | 938 |
| `cpu_micros_per_call` | | 389 | |

### Not measured

On many machines: the 86 shards and 4 groups of `full.yaml` and `explosion.yaml`, whose gateways this network cannot carry; `--no-tracking`; a log
leader killed alone; and 1,000 separate machines. The largest cluster had 118.

## 1,000 shards on one machine

`bin/untaint bench --profile profiles/thousand-local.yaml --output result.json` runs the 1,000 shards of `thousand.yaml` and 12 log nodes on one
32-core virtual machine, at 150 requests/s. This is one verified run of `fc86792e`. It shows that the cluster works at
this size. Its latencies are those of a saturated machine.

| figure | measured |
|---|---|
| time until all 1,012 processes serve, with 64 starting at a time | 149 s |
| `tainted_requests`, `repair_seconds` | 3,047, 6.7 |
| `untainted_throughput_ratio`, `worst_window_ratio` | 0.982, 0.879 |
| `longest_hold_millis` | 824 |
| query p99, command p99 before the repair, ms | 97, 135 |

The first commands and queries make every shard load and compile code at once. That can starve the log nodes, so that groups lose their leader and requests get 503.
The [journal](thousand-processes.md) has the memory per shard of an earlier version.

## Admin pages

`AppendBenchmark CLUSTER_FILE GROUP 10000000 6000` loaded 100 million steps (9.9 GB) into 4 log groups, whose 12 replicas shared four 8-core
machines, with the heaps of `full.yaml`. The plan for the principal `attacker` had 2,006,836 members, 4,592,270 changed fields and 2,000,836
effects. One client on a fifth machine made the [calls](../docs/admin-api.md), with `limit=1000`. Each repeat asked for the next page or for another
key, principal or request, where there was one. This is one run, right after loading, without live traffic or running shards. The target is 1 s.
A row that combines calls has their worst figures. The first minute was searched last, on warm JVMs.

| call | first, ms | repeats: median (maximum), ms | repeats |
|---|---|---|---|
| Find by principal: `attacker` | 215 | 70 (92) | 5 |
| Find by principal: a buyer with 5 to 15 requests | 35 | 32 (35) | 9 |
| Find by time: the history's first minute | 56 | 54 (107) | 9 |
| Find by service | 298 | 295 (341) | 9 |
| Find by time or service: an empty page, which ends at its budget of 250 ms | 283 | 282 (399) | 13 |
| A request with 10 steps | 156 | 48 (57) | 9 |
| Key history: about 340 steps | 95 | 60 (122) | 9 |
| Key history: the counter that all 10 million commands add to | 78 | 67 (313) | 9 |
| Summary, once it is complete | 10 | 11 (17) | 9 |
| `requests` | 38 | 25 (88) | 29 |
| `changes` | 16 | 16 (18) | 29 |
| `effects` | 28 | 25 (30) | 29 |
| Those three, with a filter that matches nothing | 262 | 261 (263) | 12 |
| `exposed`, which was empty | 11 | 8 (14) | 29 |
| Explain a request | 112 | 69 (78) | 9 |
| Explain a field: a seller's balance | 65 | 71 (79) | 9 |
| Explain a field: the counter | 67 | 56 (62) | 9 |

- The figures for explanations predate the fold that checks each link. It loads the members' ids in every group, and has not been timed at this size.
- A list's pages are 202 until its section of the summary is ready. The first summary call took 148 ms, the slowest poll 205 ms, and the
  slowest poll of `exposed` 416 ms.
- On the synthetic cluster below, with the machine busy, explaining the counter in a plan whose only member is a million writes old took 199 to
  947 ms, in four calls.
- Not measured: a cold page cache, and seeking to a time. The synthetic steps are dated before they were appended, so every search by time
  scanned from the start of the history.

### A plan's summary

`IncidentBenchmark generate DIRECTORY 0.15 attack.payout_rates=3000 attack.loyalty_balances=1000` makes 1.9 GB in 24 groups, with 232,000 members and
2.9 million exposed queries. `IncidentBenchmark summarize DIRECTORY 4 cold cold cold cold` traces it from a cold disk, and then computes the summary, in
one process on a busy 32-core machine, without HTTP or shards. These are the last three runs. The first, with compilation, took up to three times the CPU time.

| step | CPU, s | of the busiest group | read, MB |
|---|---|---|---|
| the trace | 12.4-16.2 | | 628-664 |
| `requests` | 4.5-5.9 | 0.3-0.8 | 15-18 |
| `changes` | 7.9-8.0 | 0.5 | 8-12 |
| `exposed` | 18.3-19.2 | 1.2-1.5 | 641-658 |

`ReportBenchmark CLUSTER_FILE REPAIR_ID` times the summary and each list on a running cluster.

## Scaling with log groups

**The table's figures are from separate machines, as recorded in commit `69e7b5e`.** They have not been measured there again.

`AppendBenchmark CLUSTER_FILE GROUP 4000000 15000`, in `dev.untaint.benchmarks.micro`, appends 40 million steps through Raft, from one
2-core machine per group. `-Dolder=4000000` for 4 groups and `-Dolder=12000000` for 8 add untouched commands before the attack, so that a
group appends 20 million steps on average at every size. Five plans then trace 2,014,645 members each. Each replica has its own 4-core
machine and 8 GiB of heap, so a tracer has 2 threads. Each capacity is one run.

The 70 shards are 10 services of 7, and shard 21 has a counter that every command adds to. The **default** placement puts shard `i` in group
`i mod groups`. The **balanced** one puts it in group `(i mod 7) mod groups`, and shard 21 in the last group.

| groups | capacity, sum of the groups' steps/s: default | balanced | plan, s, median (range): default | balanced |
|---|---|---|---|---|
| 2 | 1,301,000 | 1,258,000 | 10.8 (10.6-11.7) | 10.9 (10.2-11.9) |
| 4 | 2,255,000 | 2,310,000 | 7.0 (6.6-8.1) | 6.3 (5.6-7.4) |
| 8 | 4,102,000 | 4,018,000 | 4.0 (3.9-4.7) | 3.9 (3.8-4.8) |
| growth from 2 to 8, target 3.2 | 3.15, **missed** | 3.19, **missed** | 2.70, **missed** | 2.78, **missed** |

![Log capacity and tracing speed by log groups, with the default placement](plots/scaling.svg)

- Groups share nothing when they append. With 8 groups, each took 434,000 to 622,000 steps/s, but for one that had only the counter's
  stream, which took 282,000. With 2 groups, each took 625,000 to 675,000.
- The slowest group sets the time of a plan, and every group receives and looks up every member. From 2 to 8 groups, the tracers' total CPU
  time grew from 38 to 46 s per plan, and the busiest tracer's fell from 20.4 to 6.9 s. [The journal](batch-lookups.md) has the runs.

`Plots`, in `dev.untaint.benchmarks.plot`, draws these plots from the JSON files beside them.

**On one machine**, `ScalingBenchmark DIRECTORY GROUP_COUNT 3 2000000 7` pins each group's replicas to 3 cores of their own, and times plans of
1,014,545 members with the default placement. The groups share the memory bus and the last cache level. Without each cluster's first plan,
2 groups took 5.64 s (5.53-5.73, 4 plans) and 8 groups 2.50 s (2.34-2.80, 6 plans). That is a growth of 2.3, which also **misses** the target.
The code was that of commit `117664a`, less two small changes to the read path.

With 8 groups, the counter's group uses 3.9 CPU seconds per plan, and the others 2.0 to 3.3. Receiving and looking up all members is about 12% of
those 3.9 s. So uneven work limits the growth more than the exchange of members does.

## How the cost grows

These benchmarks, in `dev.untaint.benchmarks.micro`, time tracing alone, in one JVM on a 32-core machine at a load average of 35 to 80. The files
were evicted from the page cache before each trace, and the bytes are the kernel's count.

| history | figure | target |
|---|---|---|
| `incident-local` in 24 groups, 96,045 members: bytes read per member | 11.85 KB (11.83-11.86) | 12 KB |
| its CPU per member | 104 µs (88-107) | 10 µs, **missed** ([journal](timelines.md#why-cpu-misses)) |
| 595 members, found at once | 0.17 s (0.12-0.30), 13 MB | |
| the same after 30 times as many later commands, which keep writing the dirty fields | 0.33 s (0.26-0.43), 36 MB | 3 times as long |
| one request that added to a counter with 8.4 million adds, in 10.3 GB | 0.105 s, 0.22 MB | 0.5 s, 20 MB |

The first four are medians and ranges of 5 traces in a warmed-up JVM. `IncidentBenchmark generate DIRECTORY 1` writes the first history, and
`generate DIRECTORY 0.02 cluster.log_groups=2` the second, with `history.later_commands=4860000` for the third. `trace DIRECTORY THREADS cold` times
one trace, here with 2 and 4 threads per group. The last row is the first trace of `CounterBenchmark DIRECTORY 10000`, and includes compilation.

Later history still costs one event for each use of a dirty field that is no counter.

**Tamberlo's own history.** `TracerBenchmark -Dprofile=full -DwarmUp=true DIRECTORY 4 3000000 0 2 2 2` traces 635,000 members among 3 million commands,
with about 172 MiB in the largest group. Both versions ran at the same time, on 16 cores of a machine with other work.

| CPU seconds: median (range) | runs | now | commit `7ebb4c7` |
|---|---|---|---|
| a JVM's first trace | 3 | 24.1 (21.7-24.9) | 24.4 (23.7-26.2) |
| its third | 3 | 17.6 (17.0-17.8) | 18.3 (18.3-19.4) |
| a second round over the last tenth of the history (`-DcatchUpPercent=10`), in a JVM's third to seventh trace | 5 | 5.3 (5.0-5.4) | 15.3 (14.3-15.9) |

`explosion` at a twentieth of its size needs 257 MiB in the largest of 4 groups. Twenty times that is about the budget of an 8 GiB heap.

**A chain of 20,000 links** that alternate between two log groups took 13.6 s (12.9-14.8) to repair at commit `b0f0f3f`, which **misses** the target
of 5 s. `ChainBenchmark DIRECTORY 20000 repair` ran 3 times on 32 idle cores, with new JVMs on a restored copy of one cluster's data. `create` in place
of `repair` builds such a chain. Each link wakes three threads in turn, so it needs idle cores.

## One shard's part of a repair

`SweepBenchmark DIRECTORY SHAPE COUNT`, in `dev.untaint.benchmarks.micro`, stages and sweeps one shard on RocksDB, under 1,000 queries/s. Its log
acknowledges after 5 ms. Each run is a new JVM with `-XX:+UseSerialGC -Xms128m -XX:CICompilerCount=2`, on a 32-core machine at a load average of about 35.
These are medians and ranges of 3 runs. In a repair, most of the staging overlaps the trace.

| shape and count | staging, s | sweep, s | query p99 in the sweep, ms |
|---|---|---|---|
| `ledger 1000000`: one field of each key, none cached | 0.91 (0.81-0.96) | 4.9 (4.2-6.6) | 12 (10-21) |
| `notification 1000000`: irreversible effects | 0.82 (0.72-0.83) | 0.22 (0.22-0.23) | 8 (6-9) |
| `wide 300000`: three keys | 1.4 (1.3-1.5) | 1.6 (1.5-2.1) | 121 (114-137) |
| `large 2000`: values of 64 KiB | 0.30 (0.29-0.31) | 0.84 (0.80-0.85) | 14 (13-16) |

A wide key is compensated in slices, and only its own calls wait for all of them. With a real log, large values are bound by replication: their records
hold the values before and after, and one group took about 55 MB/s. [The journal](sweep.md) has each change's gain.

## Failover

A `script` cluster of two services with two shards each and one log group, on loopback, with 10 million fields in the called shard. An open-loop client sent
200 commands per second without an `Idempotency-Key`, each with a call to that shard. Other work kept the 32-core machine at a load average of 63 to 149.

| event | runs | until a later command is acknowledged, s | commands that failed with 500 |
|---|---|---|---|
| SIGKILL of the owner | 3 | 1.37, 1.38, 2.10 | 12 to 25 |
| SIGSTOP of the owner | 3 | 1.74, 1.77, 1.88 | 26 to 27 |
| SIGKILL of the owner and the log leader | 4 | 2.13, 2.35, 2.35, 2.67 | 11 to 17 |
| Both processes lose their disks, and one starts again | 1 | 18.2 from its start | none; 503 meanwhile |

A rolling restart of all seven nodes failed none of about 9,500 commands, and the slowest took 386 ms. Much of that is spent in a new JVM's cold code: one of two
runs of an earlier build had 911 ms. None of this was measured on separate machines.

## Rebuilding a node

All nodes ran on one 32-core machine with heavy other load.

| figure | value | method |
|---|---|---|
| a wiped shard with 500,000 fields is ready, after 1 million writes | 3.3-3.5 s | `RebuildBenchmark DIRECTORY 10000 2 20`, in `dev.untaint.benchmarks.micro`; 3 runs, with the JVM's start |
| the same after 10 million writes | 2.9-3.3 s | |
| the snapshots' cost on each replica | 2.4 µs of CPU per step, and 2-3% of the history's bytes | the threads' CPU times and the files' sizes, on 4.8 and 9.5 million generated steps in 2 groups |
| a spare copies a checkpoint of 1.5 GB | 2.6 and 12.1 s | the spare's log, in 2 runs; `dd` with fsync wrote 308 MB/s to the shared disk |

## One machine

One otherwise idle 32-core virtual machine runs every node and the load generator. The benchmark sets `unix_sockets_enabled`. Every run was verified.

`bin/untaint bench --profile profiles/medium.yaml --output result.json` offers 10,000 requests/s:

| figure | median (range) of 3 runs at commit `c083c24` | target |
|---|---|---|
| `achieved_rate`, of 10,063 offered | 10,058 (10,058-10,059) | |
| `tainted_requests` | 236,228 (235,968-237,522) | |
| `plan_seconds` | 2.13 (1.95-2.17) | |
| `repair_seconds` | 3.45 (3.36-3.52) | |
| `untainted_throughput_ratio` | 1.000 (1.000-1.000) | 0.95 |
| `worst_window_ratio` | 1.000 (1.000-1.000) | 0.80 |
| `longest_hold_millis` | 69 (49-75) | 250 |
| query p50, command p50 before the repair, ms | 6.0 (5.5-6.4), 26.6 (25.1-26.6) | |
| query p99 before / during the repair, ms | 17.5 (16.5-18.3) / 167 (153-189) | |
| command p99 before / during the repair, ms | 50 (49-51) / 541 (535-552) | |
| `cpu_micros_per_call` | 103.1 (102.5-104.2) | 70, **missed** at this rate |
| of that, in the shards and in the log nodes | 75.7 (75.4-76.6), 27.7 (25.9-28.5) | |
| `log_bytes_per_call` | 39.3 (38.9-47.3) | 64 |
| `history_load_seconds` | 86 (82-89) | |
| responses with 429 before the repair, warm-up included | 0.08% (0.04-0.10%) | |

The machine was an AMD EPYC with 126 GiB of memory. **This is slower than commit `bc612d4`**, which ran alternately on it: by the medians, loading the
history takes 44% longer, the plan 51% and the repair 28%, and a call uses 10% more CPU, mostly in the log nodes. These runs were not profiled.
The figures below that name older commits do not include this slowdown.

**The cost of the fixes of 0.2.0 is within the variation between runs.** Commits `346f68fe` and `8ab73103` ran the same command alternately on such a machine, three times each, and every run was verified.
The host was busier during the first three runs. In the last pair, a call used 3% more CPU, and loading the history took 13% longer.

| figure: median (range) | `346f68fe` | `8ab73103` |
|---|---|---|
| `repair_seconds` | 3.61 (3.20-3.82) | 3.39 (3.22-4.16) |
| `cpu_micros_per_call` | 107.7 (102.8-116.2) | 106.2 (105.9-124.7) |
| `history_load_seconds` | 91 (78-97) | 88 (88-98) |

CPU per call falls as load rises, because the JVMs share the caches and each wake-up starts cold.

### The cost of tracking

`full.yaml` with a short history, with and without `--no-tracking`, alternately:

```sh
UNTAINT_JAVA_OPTIONS=-Xmx10g bin/untaint bench --profile profiles/full.yaml --output result.json \
  --set traffic.requests_per_second=30500 --set history.commands=600000 --set timing.warmup_seconds=50 --set timing.baseline_seconds=15
```

| figure, median (range) of 3 runs at commit `15d8ac9` | tracking | `--no-tracking` | target |
|---|---|---|---|
| `achieved_rate`, of 30,516 offered | 30,485 (30,485-30,486) | 30,489 (30,485-30,494) | 30,000 with a command p99 of 100 ms |
| `cpu_micros_per_call` | 52.3 (52.1-54.8) | 42.8 (40.7-47.9) | 70; a ratio of 1.12, **missed** with 1.22 |
| `query_p50_millis` | 9.3 (8.9-9.5) | 8.2 (7.3-9.6) | |
| `query_p99_millis` | 24.7 (24.2-25.8) | 23.1 (21.2-26.3) | 1 more, **missed** with 1.6 |
| `command_p50_millis` | 36 (36-37) | 27 (24-31) | |
| `command_p99_millis` | 65 (64-68) | 49 (44-62) | 5 more, **missed** with 16 |
| `log_bytes_per_call` | 41.0 (40.8-41.0) | 14.3 (14.3-14.3) | 64 |
| responses with 429 before the repair, warm-up included | 0.29% (0.25-0.36%) | none | |

- The host took CPU time from the first pair of runs, above all from its baseline. The other two pairs both have a ratio of 1.28, and add
  about 3 and 20 ms to the p99s.
- Tracking adds 7 to 9 µs per call in the shards and about 3 µs in the log nodes. [The journal](always-on-cost.md#the-gap-to---no-tracking) has the profile.
- With tracking, each of Tamberlo's commands waits for [one more commit](overlapped-reads.md), between its first read and its first write.

The runs with tracking then repair the attack under the same load. No request got 429 during a repair.

| figure | median (range) | target |
|---|---|---|
| `tainted_requests` | 368,207 (366,657-368,805) | |
| `plan_seconds` | 3.5 (3.4-4.0) | |
| `repair_seconds` | 5.8 (5.7-6.7) | |
| `untainted_throughput_ratio` | 1.000 (0.994-1.000) | 0.95 |
| `worst_window_ratio` | 0.999 (0.961-1.000) | 0.80 |
| `longest_hold_millis` | 96 (87-97) | 250 |
| query p99 during the repair, ms | 401 (398-578) | |
| command p99 during the repair, ms | 906 (784-1,128) | |

### A log leader killed at peak load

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

### The whole incident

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

### Other shapes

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

Under `taskset` on 2 cores that other work also used, `small.yaml` took 104 s, in one run.

On saturated cores, untainted traffic kept 84% of its throughput (79-94%, 9 runs) during a repair of 3 million fields, which took 31-41 s.
Commit `6ee8cd8` ran a `script` cluster of 4 services and 800 closed-loop connections, all under `taskset` on 7 cores, with three such runs side by side.
The baseline is the 10 s before the repair.
