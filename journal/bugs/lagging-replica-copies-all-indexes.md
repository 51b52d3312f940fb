# A replica that had missed the retained log copied all its indexes

- **Found by** a model's reading of the limits at full size.
- **Symptom.** It copied every index run again, 1.2 TB at full retention, however little it had missed.
- **Cause.** Runs were merged by size, and their bytes depended on where memtables ended, so no two replicas had equal ones.
- **Fix.** [Equal index runs](../equal-index-runs.md), which had been built but not merged. It now has the rule that it lacked: runs that do not span their range exactly,
  as those of earlier releases do not, are merged only if that enlarges the largest 3.5 times.
- **Cost.** The mergers take about 2 µs more per step, on background threads. `HistoryBenchmark` on a busy machine, with lookups in the newest million steps, one run each except for 6 million:

  | steps | mergers, µs per step | next 4 records of a field, µs | cold lookup, µs |
  |---|---|---|---|
  | 4.5 million | 1.9, now 3.7 | 2.3, now 2.1 | 8.7, now 7.9 |
  | 6 million | 1.5-2.4, now 4.2-4.4 | 2.0-2.2, now 2.3-2.9 | 5.8-6.3, now 12.5-17.6 |
  | 7 million | 1.6, now 3.8 | 2.2, now 1.9 | 9.0, now 7.8 |
  | 8 million | 1.9, now 4.2 | 1.8, now 3.0 | 10.4, now 10.7 |

  With 6 million steps a range of 512 MiB has just completed, so the newest steps are probably in one large run. A first run with 8 million, beside a build, gave 6.9 and 16.9 µs for cold lookups. No whole trace was timed.
- **On real processes,** `profiles/small.yaml` with 200,000 commands gave two merged runs, each with the same digest on all three replicas. The oracle verified the repair that read them.
- **Left.** Snapshots and base states still differ, and so do the runs of earlier releases until they expire.
- **Tests.** `SegmentHistoryTest.returningReplicaLacksOnlyTheFilesOfTheRangesThatItHasMissed` and `largeUnalignedRunIsMergedOnlyIfThatEnlargesIt`.
