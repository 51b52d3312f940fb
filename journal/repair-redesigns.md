# Redesigns towards a repair in 5 seconds

**Problem.** The cold incident planned in 5.78 s and was repaired in 8.43 s, with `507e7431`. The targets are 2.5 and 5 s. The chain and the
scaling missed theirs too, and four redesigns had only been [judged from a profile](bulk-reads.md#not-built).

**Result.** One fix is in the product, and a second change, a warm-up of the sweep, was reverted. The four redesigns exist only as prototypes, which are not in the repository. The incident has not run on real machines since, so **every target
still counts as missed**. Unless noted, figures are medians and ranges from an otherwise idle 32-core machine.

## One group's cold trace

[One machine as one group](bulk-reads.md#how-it-was-measured), with 8 threads on 4 cores and no eviction delay. Other benchmarks used the other cores. Each of 6 JVMs traced twice
to warm up, and then ran the first four rows in this order, which favours the later ones slightly.

| variant | seconds | CPU, s | read, MB |
|---|---|---|---|
| as the log nodes ran it | 2.11 (1.95-2.20) | 6.0 | 1,470 |
| **now: counters take widened summaries** | 1.59 (1.43-1.69) | 4.7 | 1,200 |
| upper bound of zone maps | 1.00 (0.95-1.07) | 3.0 | 670 |
| upper bound of routing members | 1.24 (1.21-1.36) | 3.5 | 1,140 |
| upper bound of tracing on followers | 0.66 (0.59-0.79) | 1.6 | 370 |

- **The defect.** In a real leader's profile, 41% of the 179 samples of `fold_new_fields` loaded chunks of timelines, mostly in page faults. `OwnedHistory` wrapped the
  `SummaryConsumer` in a lambda, which dropped `acceptsEarlierEvents`. So no log node ever took a [widened summary](timelines.md#what-a-cold-trace-reads), while the
  prefetcher assumed that it would. The benchmarks had bypassed `OwnedHistory`, and now use it.
- **Zone maps.** The prototype ignores each write, other than an add, to a field name that yielded no member in an earlier trace. That leaves 15,789 of 79,447
  fields. It builds no compensation for the others, so a real version gains less. That needs a new section in the runs, and a compensation that the shard resolves: a row of the
  write column has no exact version, and does not show a later write.
- **Routing.** The group receives 3 times the members that it finds, instead of 24 times. Finding the routes is not counted. A shard's lookups and the saved closure
  would still need every member in every group.
- **Followers.** A history of a third of the size stands for runs that are partitioned by key. It happened to have 22% of the fields and 64% of the members, so the
  bound is generous. A follower would also need its own feeds, and its failure would restart its part.

Scaling the plan of 5.78 s by these ratios gives about 4.4 s now, 2.7 s with zone maps, and 1.8 s with followers. These are estimates. **Followers are the only
single redesign that could reach 2.5 s.**

## The chain of 20,000 links

In the prototype, each leader scans its history once for pairs of a writer and its reader, and the leaders exchange them. Each assumes that all reachable requests are
members, and keeps the pairs in which the reader then observes a difference. After a second exchange, what is still reachable joins in one batch.

| `ChainBenchmark`, 3 alternating runs | repair, s |
|---|---|
| one message per link | 10.3 (10.2-11.1) |
| the prototype, with the same counts of members and fields | **2.20** (2.10-2.22) |

That would meet the target of 5 s. It is **not exact** in general: it knows only `put` and `get`, does not repeat the check after a wrong assumption, and exchanges through files.
Its two scans took 0.2 to 0.3 s, because this history has nothing but the chain. They grow with all traffic in the chain's time range, so a real version must
bound them by the time that the hops would take.

## Scaling from 2 to 8 groups

`TracerBenchmark DIRECTORY GROUP_COUNT 2000000 15000 2`, in 6 JVMs each. The prototype sends a member only to the groups in which an earlier trace found its writes.

| | 2 groups, s | 8 groups, s | growth |
|---|---|---|---|
| every member to every group | 4.01 (3.86-4.15) | 1.56 (1.43-1.73) | 2.6 |
| routed | 4.25 (4.01-4.40) | 1.75 (1.57-1.90) | 2.4 |

**Routing failed here.** A member writes in half of the 8 groups, and one group has writes of 98% of the members. The senders' lookups cost more than the receivers save.

## From the plan to `done`

| seconds, on the real machines | staging rounds | fenced round | sweep |
|---|---|---|---|
| `incident` | 0.38 | 0.06 | 1.97 |
| `distributed` | 0.58 | 0.11 | 1.75 |
| `explosion` | 2.08 | 0.08 | 26.2 |

The incident's shard logs were not kept. In the explosion, three sampled machines with `order` shards were mostly under 10% idle during the sweep. Those shards worked for about 45% of the
time, paused for live calls for 22%, and spent most of the rest waiting for their background threads.

A sweep of the incident's size, 90,000 fields on a shard, ends before its code is compiled. So we let `StorePrefetch` sweep a copy of each staged chunk during the trace, for
up to 131,072 fields, and discard the records. That is reverted, for the reason below.

| `SweepBenchmark DIRECTORY ledger 90000` on 4 cores, 3 alternating runs | sweep, s | its CPU, s | CPU during the trace, s |
|---|---|---|---|
| prefetch only | 0.61 (0.57-0.63) | 1.9 | 0.9 |
| **sweep of a copy** | 0.47 (0.46-0.48) | 1.2 | 2.0 |

**On a machine that all nodes share, it costs more than it gains**, probably because the shards' compilers then compete with the tracers. `medium.yaml` with 400,000
commands and no reconciler, in 3 alternating runs that ended before the verification:

| | plan, s | slowest sweep, s | repair, s |
|---|---|---|---|
| prefetch only | 1.52 (1.39-1.82) | 0.80 (0.70-0.81) | 2.64 (2.59-3.04) |
| sweep of a copy | 1.96 (1.68-2.12) | 0.60 (0.51-0.72) | 3.05 (2.76-3.41) |

With both changes, `saturated_repair.py` kept 83% of the throughput, in one run of 34 s on 7 cores.

| attempt | result |
|---|---|
| 16 batches in flight instead of 4 | 600,000 fields at a load average of 100: 8.3 s instead of 8.5 and 9.0, with four times the collector pauses. Discarded. |
| No ramp-up of the pacer while cores are idle | Not built. All pauses are 0.24 s of that sweep, and the real machines had no idle core. |

## `medium.yaml`

**Its regression since `bc612d4` is not fixed.** One verified run with both changes, without the reconciler, planned in 3.38 s and was repaired in 4.99 s. That is slower than
all earlier runs, which had other hosts. The sweep of a copy explains a part of that.

- **Pacing is not the cause.** Neither tracer paused, and the controller never lowered the share.
- **The tail is not the cause.** The plan does not scan it, and the next round spent 0.13 s on it.
- In a smaller variant on a loaded machine, each leader spent 4.2 to 5.5 CPU s in the optimizing compiler around the repair, despite its warm-up, and 2.3 to 2.8 s in the
  tracer. Followers spent 1.3 to 2.5 s there. `bc612d4` was not profiled beside it.
- The payouts' reconciler, which is newer than the regression, adds its own time. In that variant, the one `payout` shard took 2.8 s for 29,339 transfers, and all others at most 0.75 s.
