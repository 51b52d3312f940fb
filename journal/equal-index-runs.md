# Equal index runs on all replicas

**Problem.** A replica that has missed the retained log copies the files of a checkpoint whose digests it lacks. Index runs differed between replicas after any restart, so it copied
all of them: 1.2 TB at full retention. The goal is at most twice what it missed.

**Result.** Built and tested in `618cb8fe`, and at first not merged: a store of an earlier release would have merged its existing runs again.
It was [merged later](bugs/lagging-replica-copies-all-indexes.md), with a rule that leaves unaligned runs alone.

**Method.** Two histories with memtables of 40 KB get the same records, and one restarts after every 3,000. The other then gets 6,000 more, about 1 MB of files. The figure is the size of its files that the first lacks.

| step | history | copied, MB |
|---|---|---|
| Before: runs are merged by size. | 45 MB; 4.8 MB | 19.4; 3.4 |
| Merge them into aligned ranges, like data files. | 45 MB; 4.8 MB | 19.4; 3.3 |
| Also count the keys exactly, which size the filters, and encode long timelines again. | 18 MB | 9.0 |
| Also continue the `BOUNDARY` postings across memtables and restarts. | 18 MB | 9.0, with equal indexes and timelines |
| **Derive the columns of each first range from its records, instead of encoding them again.** | 45 MB; 4.8 MB | 1.17; 1.41, which is 1.2 and 1.3 times what was missed |

The wrong guess was that equal ranges give equal files. A merge kept four traces of its inputs' boundaries, and any one changes the digest. The last was in the write column, whose
templates keep only the least position of their rows. Only the first merge of a range must erase them, since all later ones have equal inputs. `RunUpgrader` already derived columns from records, so both now use `RunRebuilder`.

A record's terms depend on its stream's service, which a restored history learns from its log group. So a rebuild waits for `enableRebuilds`. A range that is merged before that, or has begun to expire, is merged as before, and differs.

**Cost.** `HistoryBenchmark` with 9 million steps, both versions at the same time on a busy machine, one run: the mergers take 4.3 µs per step instead of 2.1, and files are 1% smaller.
It ended with 9 runs instead of 5, and the two histories above with 10 and 7 instead of 10 and 9. The time of a trace was not measured.

**Left.**

- The goal holds only if the absence completes no large range. One that does costs up to about 10 GiB of indexes and 2 GiB of data more.
- Snapshots and base states are RocksDB files, which still differ. The figures exclude them.
- Runs of earlier releases differ until they expire.
- No real replica was timed.
