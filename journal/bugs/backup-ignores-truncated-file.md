# `backup run` reported backups that needed a truncated file

**Found by** a model-written test. Only `verify` showed it.

**Cause.** The audit fetched the size of each file, and ignored it.

**Fix.** It compares the size, also of manifests. Backups fail until the file is deleted, and then start at new checkpoints.

**Test.** `BackupTest.writerReportsNoBackupUntilATruncatedFileIsDeleted`.

**Cost.** No further lookup. Only `verify` finds a changed file of the same size.
