# Counters without a fold

## Problem

The tracer kept 32 bytes for each record of a dirty field, and one thread folded them. The fee counter has a record for each settlement,
so it bounded the scaling with groups, and five hours of history extrapolated to 23 s and 2.6 GB.

The synthetic history hid a larger cost. On [Tamberlo's own history](tracer.md#tamberlos-history), 8.9 of 14.1 million reads of fields are
for fields with only `add` and `at_least`. The fee counter has 1.0 million of them, and the supporting services' quota counters 5.9 million.

## Design

Such a field needs no events. The clean value is always the real one minus some of the members' deltas. So the tracer keeps:

- of the members: the sum of the positive deltas, the sum of the negative ones, and their count;
- of the records: the lowest and highest value, the highest threshold that was reached, the lowest that was missed, and the last write.

If the range of values, widened by the two sums, has no threshold in it and stays far from 2^63, then no surviving step observes a
difference. The clean value is the last value minus the deltas, or absent if members made every add.

The second part does not depend on the members or on the order of the records. So threads read disjoint ranges of offsets, nothing looks
a request up in the member set, and a late member costs two additions.

The field falls back to a timeline at any other operation, at a `get_all` of its key, when a threshold comes into range, or when its first
tainted write precedes an earlier repair's commit. That reads its records at most twice.

## Measurements

CPU seconds of the process, in the third trace of a JVM. The machine had a load average of 85 to 130, so wall times are omitted.

| history | before | with counters | memory before | with counters |
|---|---|---|---|---|
| Tamberlo, 635,000 members; also with [the hand-off of writes](tracer.md#each-change) | 39 to 43 | 32 | 329 MiB | 263 MiB |
| synthetic, 105,714 members; with all later changes | 3.1, 5.3 | 2.3, 2.4 | 49 MiB | 31 MiB |
| the same with 9 million more adds on dirty fields | 6.7, 9.9 | 3.8, 4.6 | 203 MiB | 31 MiB |

**Wrong guess:** we expected counters alone to halve the CPU. They removed the fold and the memory, but the time was in the reads, which
wait for memory. Prefetching gained as much again.

## Limits

- A counter still costs one read for each record, about 0.3 µs, spread over the threads. To cost only its members, it needs this summary in
  the index, for each field and run. That changes the stored format and adds work to every append, and was not built.
- One `get` by a command, ever since the first tainted write, sends the whole field to a timeline. Queries do not: they are in no index.
  If that happens in the fenced round, the attempt may be aborted and repeated.
