# Batch lookups, and scaling with log groups

**Problem.** From 2 to 8 log groups, capacity grew 2.8 times and tracing speed 2.6 times, against a target of 3.2. Every group receives and
looks up every member. In a profile of `TracerBenchmark DIRECTORY 8 2000000 15000 1`, reading records was 20% of the tracers' samples and
index lookups 24%, nearly all in loads that miss the cache.

## Each change by itself

The figures are CPU seconds of the second and third trace in one JVM. Both versions ran at the same time, on a 32-core machine at a load
average of 50 to 130. Each pair is one run, and the gains are not much larger than the noise.

| change | history | without | with | kept |
|---|---|---|---|---|
| Members are joined with each index run in sorted batches, and their steps are prefetched. Start offsets are searched in a flat array. Memtable buckets have a filter. | synthetic, 8 groups | 30.4, 30.4 | 28.6, 27.9 | yes |
| The member set keeps the lower 32 bits of an id, in a bucket for the upper 32. This also halves its memory. | `-Dprofile=full`, 4 groups, 3 million commands | 25.4, 23.6 | 24.5, 22.9 | yes |
| Files are cached in huge pages. | the same | 24.5, 22.9 | 22.9, 22.1 | yes |

- The first row's parts were not timed apart. The benchmark's memtables are empty, so the filter has no measured gain. It saves a walk of
  the bucket's chain, which may be a hot field's. The tracer's own use of `prefetch` is in [tracer.md](tracer.md).
- The join works in stages of 64 ids: it finds their blocks, loads one byte from both ends of each, and then decodes each block once.
  Java has no prefetch instruction. Plain loads overlap only if the loop around them does almost nothing else.
- Linux caches an aligned write of 2 MiB as one huge page, on a file system with large folios. The gain was measured on a copy that `dd`
  had written so. With `FileOutput`'s aligned writes, 87% of the data files and 39% of the indexes were mapped in huge pages, and before
  none. Pages that were evicted and read again lose that.

Not built:

- **Routing members to the groups that have their steps.** A step does not record where its request's other calls ran, so that needs a new
  record format. Every group also needs the whole closure, to recognize members that are still running.
- **Skipping the checksums of pages that this process wrote.** Verification was 1 to 2% of the samples, and it would leave more damage undetected.

## On real machines

[Performance](measurements-to-0.2.md#scaling-with-log-groups) has the method. The plans also include the [counter path](tracer-counters.md).

| | 2 groups | 4 groups | 8 groups | growth |
|---|---|---|---|---|
| plan before, s | 17.8 | 9.9 | 6.8 | 2.6 |
| plan now, default placement | 10.8 | 7.0 | 4.0 | 2.70 |
| the same, without older history | 10.8 | | 4.5 | 2.4 |
| plan now, balanced placement | 10.9 | 6.3 | 3.9 | 2.78 |
| the same, without older history | 10.9 | | 3.8 | 2.9 |
| capacity, default placement, million steps/s | 1.30 | 2.26 | 4.10 | 3.15 |
| the same, without older history | 1.30 | | 3.40 | 2.6 |
| capacity, balanced placement | 1.26 | 2.31 | 4.02 | 3.19 |
| the same, without older history | 1.26 | | 3.55 | 2.8 |

**The old method understated capacity.** Without older history, most of 8 groups finish in 8 to 13 s, and each of 2 groups in about 30 s. Now a
group appends as many steps at every size, and is timed from its first one. The steps of 8 groups are 7% larger on average, and the plans of larger
clusters run on more history, so this makes neither figure easier.

**Capacity** is still just short. Groups share nothing, so the rest lies in the groups themselves. The one with the counter is among the slowest
with 4 and 8 groups. Its single stream is probably limited by the benchmark's 16 appends of 16 KiB in flight: they hold about 4,300 steps, so
282,000 steps/s is one window in 15 ms. On one machine, with only that stream and each acknowledgement delayed by 12 ms, a group took
209,000 steps/s with 16 appends in flight and 471,000 with 64 (one run each). The benchmark is unchanged, so its figures stay comparable.
The other groups were also slower with 8 groups than with 2, by 15 to 19%; the larger steps may explain part of that.

**Tracing** became 1.6 to 1.7 times faster with 2 and with 8 groups, so the ratio barely moved. The CPU seconds of the tracers' threads
per plan, with the balanced placement and without older history for 8 groups, averaged over five plans of which the first compiles:

| groups | all tracers | the busiest | the least busy |
|---|---|---|---|
| 2 | 37.9 | 20.4 | 17.5 |
| 4 | 41.3 | 11.7 | 9.5 |
| 8 | 46.2 | 6.9 | 4.1 |

Each further group costs 1.4 s, or 0.7 µs per member, with its share of the warm-up. Seven of the 8 groups have equal work, and used 4.8 to
6.9 s, because machines differ. A plan waits for the slowest, whose CPU time alone limits the growth to 3.0.

**Wrong guesses.**

- A local profile put a member without steps at about 0.25 µs per group: the member set and the join. The machines show three times that,
  and we have no profile from them.
- We expected the counter's group to be the slowest, and the balanced placement to gain much. With the counter path it gains at most 0.7 s.

## On one machine, with pinned groups

`ScalingBenchmark` gave a growth of 2.3 ([the figures](measurements-to-0.2.md#scaling-with-log-groups)), and the first profile of real leaders.
It covers 12 plans on 8 groups, of which the first compiles.

| part of the busiest tracer, whose group has the counter | share of its 3.9 CPU s per plan |
|---|---|
| adding received members to the set | 3% |
| looking all members up in the index runs | 6% |
| looking them up in the memtables | 2% |
| reading members' steps, of which about two thirds are the counter's | 17% |
| registering their writes, and folding new fields | 38% |
| summarizing the counter | 11% |
| later folds | 12% |

**Wrong guess:** that the work for every member in every group is what misses the target. It is about 0.45 µs per member. If it cost nothing with 8
groups and stayed the same with 2, the growth would be 2.6. So no filter, routing or cheaper encoding was built. The tracers used 2.0 to 3.9 s:
each service has 7 shards for 8 groups, and the counter's work stays in one group at any size. Spreading it means sending that group's records to others.

| attempt | result |
|---|---|
| Load members oldest first, so that the batches of 7 groups share index blocks. | 21.5 CPU s instead of 21.8 in `TracerBenchmark` with 8 groups (medians of 4). Removed. |
| A memtable keeps its lowest key per index, so old members and unused indexes load no bucket. | Kept. Such loads were 3% of this profile. The gain was not timed. |
| [The prefetches of lookups](tracer.md#a-second-attempt-at-the-first-round) | No gain here. Commit `7ebb4c7` took 2.34 s (2.17-2.38, 6 plans) on the same 8 groups, but after a restart. It was not timed with 2. |
