# The five-hour removal on four-core log nodes

This entry is model-written.

## Problem

The goal for the cold incident is 2.5 s, and `507e7431` took 8.4 s. These are the changes since, and the redesigns that were measured and not built.

All figures are from a machine with a load average of 50 to 110 and a shared disk, so differences below 15% mean little. Two histories stand for single groups:

| history | how | stands for |
|---|---|---|
| typical | [One machine as one group](bulk-reads.md#how-it-was-measured) at scale 0.7, with a heap of 7 GiB: 1,445,635 members, of which it finds 60,000, and 70,251 fields | 70% of a group |
| fee counter | 20 million adds to the key `platform`, of which 300,000 are members', in three waves. A scratch program wrote it. | a quarter of that group |

## Profile

A JVM's eighth cold trace of the typical history, on 4 cores, took 1.06 s and read 784 MB. The tracer's threads used 2.2 CPU s per trace.

| phase | ms | share of the CPU, % | waits for |
|---|---|---|---|
| `load_members` | 378 | 28 | the write column: about 450 MB at 1.7 GB/s |
| `find_timelines` | 225 | 17 | single pages |
| `register_writes` | 101 | 11 | |
| `add_members` | 101 | 10 | |
| `fold`, `fold_new_fields`, `load_hot_fields` | 186 | 19 | |

A fifth of the CPU time fills the page cache, and no Java method has more than 4%. At full size that is about 0.8 s of CPU time on four cores, and about as much of the disk's.
The phases overlap them little, so a typical group needs about 1.5 s. Further rounds and the commit add a few round trips each.

**That estimate was wrong for the real machines.** In the first run on 1,000 shards, a typical leader's tracer used 5.8 CPU s and was busy for 5 s. It got little more than one core, beside the
live traffic, the host's steal and 7 CPU s of compilation. Two leaders with about 50% steal were busy for 11 s, and all others waited for them. The rounds that followed are in
[the fence's entry](slow-shard-fence.md#when-some-shard-is-always-slow).

## Changes

| change | evidence | gain by itself |
|---|---|---|
| A tracer has as many threads as cores, up to 8. | [That earlier change](bulk-reads.md#changes) and the large profile's JVM options had never been merged, so four cores got 2 threads. | 2 threads 1.46 s (1.31-1.75), 8 threads 1.31 s (1.20-1.51), in 15 traces each. The closure had 1,445,512 members with 2. |
| A member takes 5.7 bytes instead of 9.1: ids as in the runs, and a table of recent causes. | Each leader receives all members and sends them to two followers. At 500 Mbit/s, its 60 MB would take a second. | Not timed on a network. |
| A hot key without a number is part of its rows' template. | `platform` was 9 of each row's 19 bytes, and that group has 81 million rows. | fee counter: 390 to 218 MB, and with the next row 0.48 to 0.24 s |
| Background threads read the write column once a closure is large. | The disk was idle while the first members were folded. | typical: the largest pass's `load_members` 219 to 66 ms in one trace, but 1.29 s (1.07-1.49) in all, which is **no measurable gain** |
| The range cache may take a third of the heap beyond 1 GiB, instead of a quarter. | A heap of 4 GiB held 0.75 GiB, less than the fee counter's group reads. | Not measured. |

The background reads stay because a real group also waits for its peers, which this benchmark's does not. That gain is unmeasured.

**What failed.** Reading a timeline partition whole from one lookup per 100 or 250 KiB, or counting its lookups across passes, read 13 to 34% more and was no faster.

## Redesigns

The prototypes are in `17a95bb6`. They run in the real tracer, and find the same number of members. The last two write placeholders as compensations, and have their index in memory.
So all are upper bounds.

**Joins on followers.** Two thirds of the join's tasks run on other cores, behind a simulated link. The leader has 2 cores, and the followers 4. They share one disk.

| typical, two JVMs each | seconds, last three traces | `load_members`, ms |
|---|---|---|
| the leader alone | 1.94-2.16 | 677, 661 |
| with followers, 10 Gbit/s | 1.90-2.33 | 720, 496 |
| with followers, 500 Mbit/s and a round trip of 5 ms | 1.97-2.48 | 674, 626 |

There is no gain here, for 14 MB of traffic. The join is 28% of the CPU time, and the leader still parses every row. Three disks would shorten the column's read, which the
prototype cannot show: by at most 0.25 s at full size. Timelines cannot be requested the same way, because each replica has merged its runs differently. So the earlier
[estimate of a factor of 2.4](repair-redesigns.md#one-groups-cold-trace) needs runs that are partitioned by key, and a whole tracer on each replica.
On the real machines the followers were 80% idle while their leaders lacked CPU, so that design would gain more there than this prototype suggests.

**Folding only observed fields.** A field that no step has read gets no timeline.

| typical, five traces | seconds | CPU, s | read, MB |
|---|---|---|---|
| now | 1.22 (1.16-1.30) | 3.4 | 789 |
| with the index | 0.88 (0.80-0.98) | 2.5 | 571 |

That is 0.5 s at full size, and the largest remaining gain. The index has 3.8 million fields, whose reads are not counted. A plan's count of fields becomes a bound, 0.4% too high here.
It needs a new section in the runs and two new kinds of compensation, and was not built.

**Summaries after a field's last read.** Scale 0.012 in one group, with 393 members, and `history.later_commands=2916000`, which is 30 times as much. Medians of 14 cold traces:

| | seconds | times as long |
|---|---|---|
| no later history | 0.07 | |
| later history | 0.20 | 2.9, **missed**: the goal is 1.5 |
| a built-in maximum: a symbolic fold ends at the last read | 0.17 | 2.4 |
| and any other fold does, as with the summaries of counters | 0.11 | 1.6 |

**Wrong guess:** that the growth is the surviving `keep_maximum` operations. Two thirds of what summaries would save are the later adds to balances that were once read, since
a fold does not use a counter's summaries. The rest is lookups in more and larger runs. Neither remedy was built.

## Reconcilers

The figures of `507e7431` had no reconciler. Now each removed transfer runs one, with a step, two records and a child request, and `done` waits for all.
In `small.yaml` with 300,000 generated commands and 100 sellers, 11,513 of them took 0.66 CPU s on the payout shard's event loop, or 55 µs each, with the first compiler only.

| of that loop's time | % |
|---|---|
| starting the call and running the reconciler | 22 |
| recording its step | 22 |
| acknowledgements, and delivering and completing the child requests | 20 |
| recording the pairings | 11 |

By our estimate from the profile's shares, the full incident has up to 400,000 transfers, and 40,000 on the top seller's shard. That adds 2 to 3 s, and holds that seller's calls for over a second.
Several reconcilers per step and later deliveries might halve it. A reconciler that gets all changes of its key at once would remove it, but changes the API. None was built.
`repair.reconcile_payouts=false` gives the earlier workload.
