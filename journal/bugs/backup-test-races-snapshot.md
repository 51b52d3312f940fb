# The test of incremental backups raced a snapshot

**Found by** a model-written test. Under load, the later backups of `BackupTest` wrote 1,625,728 bytes, against a limit of 416,281.

**Cause.** The test, not the product. Its 5.3 MB of records make each replica fold a snapshot, in a thread that polls every 250 ms. The snapshot's table file has 1,608,177 bytes.
The failed run's first backup had 4,162,810 bytes, and one with that file has 5,781,300. So the fold came between the backups, and the second uploaded a new file once.
The first guess, a change of the replica that is read, would have needed the file in both backups.

**Fix.** The test waits until each replica's checkpoint has the snapshot. Its limit is now a fixed 400,000 bytes, since a tenth of the first backup would have grown. The later backups write about 8,000.

**Test.** `BackupTest.laterBackupIsIncrementalAndEachMissingOrCorruptFileIsNamed`.

**Cost.** None. If the replica that is read becomes the leader, the next checkpoint comes from another one, and its RocksDB files and index runs are uploaded again.
