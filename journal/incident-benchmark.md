# Benchmarking the five-hour incident

**Problem.** The headline was measured on 19 minutes of history that was in memory, had no queries and was 23% tainted. The real incident has
162 million commands, about 1.7 billion steps and 4 billion reads by queries. Loading it over HTTP takes hours, and the oracle, at about 40 bytes per
step, does not fit one machine. All local figures here are from a 32-core machine at a load average of 20 to 75.

**Result.** [A verified run](#the-verified-runs) undid the incident in 8.4 s, against a target of 5. [The first run](#the-run-at-full-size) had taken 31 s, and has no verdict.
The explosion and `distributed.yaml` are verified too, and also miss their targets.

## Before the redesign

Commit `862dbad` with this generator, and `IncidentBenchmark`: 24 groups in one JVM, with 2 threads each. These are medians of 3 traces after warm-up.

| history | cache | members | seconds | read per member | CPU per member, µs |
|---|---|---|---|---|---|
| `incident-local`, 12.1 GB | warm | 96,012 | 1.71 (1.67-2.00) | 0 | 138 (137-144) |
| | cold | 96,006 | 5.09 (4.54-5.36) | 118 KB, or 94% of the store | 219 (214-220) |
| a fiftieth of that, 0.22 GB | cold | 595 | 0.11 (0.11-0.12) | 345 KB | |
| the same with 30 times as much later history, 6.4 GB | cold | 595 | 2.59 (2.52-2.67) | 10.6 MB | |

The harness delays the scrubbers with `-Duntaint.scrubDelaySeconds`: 24 of them would read 400 MB/s from one disk.

One verified run of `untaint bench` on `incident-local.yaml`, at `da5868b`, which also precedes the timelines, planned 96,492 requests in 6.9 s. The summary
took 6.3 s, and 54 s with `exposed`. It showed that 16.6 of 21.6 million queries are exposed, because most read a dirty counter. [The summary](summary.md)
therefore cannot have a row for each. That run was not cold: see [eviction](#eviction).

## Generating

| option | result |
|---|---|
| Generate once, and copy | Not tried: most of a terabyte through a slow network. |
| Partition the requests by seller | Not built. Loyalty points cross sellers. |
| **Speculate in parallel, commit in order** | Chosen. Handlers read the state without locks. One thread checks each observed value, applies the writes, and runs a stale request again. The result is that of a serial run, so every machine gets the same bytes. |

- The state is dense arrays by key number. Only the calls on a machine's own shards encode anything.
- Foreign keys that no command observes keep no state. Storing and collecting accesses had been a third of the samples. The gain was not measured alone.
- Running all 432 million queries on each machine would have more than doubled the time, by our estimate. 16 million run, and are repeated with new ids.
- The generator repeats the rule for which steps get a record. `HistoryGeneratorTest` compares it with a live cluster's records, and caught a missing `CodeDeployed`.

At full size, a 4-core log machine took 374 to 826 s, with a median of 625. That **misses** the aim of a few minutes. A replica had 9.0 to 11.9 GiB.
The verified run's took 424 to 799 s, with a median of 588. The profile is flat: about half is the handlers, the commit and the collector, which every machine repeats for
all groups, and a quarter is storage.

## Eviction

`posix_fadvise` skips the pages that a process has mapped. After a plan and its summary it left 27 GB mapped in 12 replicas, and the "cold" repair read 173 bytes
per member. The agent now first pages them out with `process_madvise`, and the result reports what stays.

## Verifying

| option | result |
|---|---|
| A streaming oracle | Not built. It would be a second implementation of the rules. |
| **The existing oracle, on slices of the keys** | Chosen. Only rule 4, the marked flags and the acknowledgements span keys. For rule 4, a slice exports only the fields on which a member's observation can change. The tests with planted errors also run in slices. |

At full size, 72 slices checked the history and 239 million keys in 171 s, with at most 3.6 GiB of heap in use after any stage. Combining them took 6 s.
Key-level suspects need all keys at once, and are not counted.

## The run at full size

Commit `dde97416`, on 72 log machines and 96 service machines of 4 cores, at 45,000 requests/s. It had `timing.summary_timeout_seconds=0` and
`timing.baseline_seconds=12`, so this is the first trace of new JVMs. Shards were placed on hosts by their calls. The fee counter's group would have been
1.7 times the mean size, so we changed nine shards' `log_group` in the cluster file: `catalog-6` to 23, `catalog-8` to 16, `order-0` and `seller-18` to 20,
`support2-0` to 21, `support4-0` to 19, `support6-0` to 17, `support25-0` to 22 and `support29-0` to 18.

**These figures are unverified.** The machines were released after the oracle's stages, but before the check of the ledger, and only that prints the verdict.

| figure | target | measured once |
|---|---|---|
| `tainted_requests`, `changed_fields` | | 2,017,064; 2,073,366 |
| `plan_seconds`, `repair_seconds` | 2.5, 5 | 27.8, 30.7 |
| throughput ratio, worst window, hold in ms | 0.95, 0.80, 250 | 1.000, 0.999, 116 |
| `history_bytes_read_per_member`, `trace_cpu_micros_per_member` | | 11,720; 274 |
| `unevicted_history_bytes` | | 353 MB in 72 replicas |
| `log_bytes_per_call` | 64 | 61 |
| `cpu_micros_per_call` | 70 | 445 |
| query and command p99 before the repair, ms | | 525, 953 |

The first round took 27.7 s, and all that follows it 3 s. Its phases on the 24 leaders, in seconds:

| phase | typical | worst |
|---|---|---|
| `register_writes` | 7 | 17.0, in the one group that was never idle |
| `load_members` | 3.5 | 10.7, in the fee counter's group |
| `fold` | 2.1 | 3.3 |
| `load_hot_fields` | under 0.1 | 9.0, in the configuration's group |
| idle | 13 | |

- The typical group worked for 14 s, so even balance would miss the target.
- The phases used about 1.5 threads of a leader. The 48 followers' cores did not trace.
- Two leaders that we looked at read at most about 190 MB/s, with about a quarter of their CPU time in the kernel. All replicas read 24 GB for the repair, which is about twice the roofline's bytes.
- The leader of the fee counter's group lost 6 to 23% of its time to the host.
- CPU per call is three times that of [earlier runs](many-machines.md#the-second-series). Those had compiled their code while loading the history, and this one had 15 s. We did not separate
  that from the cost of standbys and of the new records. A generated history probably needs a longer `timing.warmup_seconds`.

**What went wrong.** The cluster, with a second set of machines for the explosion and `distributed.yaml`, was left unattended for about 15 minutes. The remaining machine time covered
one run, so the second set was released with its histories generated. The release of the first was scheduled for the end of that time, and came some seconds too early.
Print the oracle's verdict as soon as it is known.

## Making the runs repeatable

- **No placement by hand.** Every service has at least two shards, and hosts are assigned round robin. Round robin over the log groups leaves the fee counter's at 1.75 times
  the mean. `StreamBalancer` runs 150,000 commands in memory, weighs each stream, and moves 17 of 336, after which no group exceeds 1.11. Only `bench` does that:
  the other commands do not know the workload.
- **Warm JVMs, without a rehearsal.** Live traffic runs for 60 s. The plan and summary that a responder would review also compile the tracer, so the log nodes
  restart after them and get another 60 s. CPU per call was 219 µs, against 445 after 15 s. The shards are not restarted, and have evaluated the summary's rules.
- **Unattended.** One script on each host generated, started, measured and stopped the three runs in turn, and was first run on loopback addresses at a small size. The second
  set of log machines generated its history during the first run. All three took 419 core-hours.

## The verified runs

[Performance](../docs/performance.md#repairs-under-load) has the method and the results. These are the seconds of the first round on the 24 leaders, as median and maximum:

| phase | `incident` | `distributed` | `explosion` |
|---|---|---|---|
| `add_members` | 0.37, 0.60 | 0.27, 0.36 | 3.1, 5.7 |
| `load_members` | 1.06, 1.60 | 0.35, 0.46 | 3.1, 4.8 |
| `register_writes` | 0.19, 0.25 | 0.12, 0.17 | 1.5, 2.8 |
| `find_timelines` | 0.97, 1.43 | 0.11, 0.16 | 1.7, 3.9 |
| `fold_new_fields` | 1.33, 1.97 | 0.16, 0.25 | 2.0, 4.8 |
| `fold` | 0.44, 0.71 | 0.19, 0.32 | 3.2, 5.8 |
| `build_feeds` | 0.08, 0.19 | 0.05, 0.08 | 1.3, 3.7 |
| idle | 0.97, 3.06 | 0.36, 0.46 | 9.7, 15.3 |
| **the plan** | 5.8 | 1.7 | 27.9 |
| **further rounds and the fence** | 0.7 | 0.8 | 2.3 |
| **the sweep** | 2.0 | 1.8 | 26.4 |

**The incident** is now balanced: the slowest leader was busy for 5.6 s, and the median one for 4.7. The tracers alone [need 2.0 to 2.7 s](bulk-reads.md) on such machines. In five
seconds of the slowest leader's profile, the pool with the tracer had 52% of the samples, the optimizing compiler 20%, and the event loop and Raft 21%. The network's tunnel is another
process. The 192 cores of the followers do not trace, and are the next thing to use. Even an instant plan would leave 2.7 s.

The plan before the restart took 7.2 s, because one leader was busy for 6.8 s, and the typical one for 4.

**`distributed`** spends more time after the plan than in it. The ledger's slowest shards swept for 0.9 to 1.2 s. One process took 1.75 s: it owned two shards, and gave
more than half of that time to live calls.

**The explosion** has three causes.

- 24.3 of 36.5 million fields are in the 12 shards of `order`. Eleven swept for 10.2 to 15.5 s, of which 4.9 to 7.1 s were the sweep's work on the event loop. The twelfth took 26.2 s,
  on a machine that was 4 to 14% idle and lost 12% to its host. No other shard took more than 5.5 s. The profile's shard counts follow the live load. We did not try more shards.
- The leaders were busy for 12 to 26 s.
- Group 21 elected another leader about 4 s into the trace, which started that group's work again. We did not find out why. The others continued.

It is only 7 s faster than [the earlier run](earlier-measurements.md#the-incident-at-peak-load), whose history was cached: the plan fell from 43.9 s, and the sweep rose from 15.8 s.
It takes 13 times as long as `distributed`, for 12 times the members. Listing its members' ids takes one thread 22 s, mostly to encode JSON, before the first byte is sent.
Its `history_bytes_read_per_member` was negative: the nodes read faster in the seconds after the eviction than during the repair.
