# `backup run` reported backups that could not be restored

**Found by** a model-written test. After its volume was absent for 4 s, or the store had lost a file, `run` printed no error, the lag stayed low, and a restore failed.

**Cause.** The writer trusted its memory of what it had written, and created its directories again in the empty mount point.

**Fix.** Before each manifest, `FileAudit` looks up all new files that a restore would read, and the older ones in rotation: at least 128, and further ones for 200 ms. A loss is printed, and the writer starts a new chain.
A store that has lost its claim and all manifests is taken for an absent volume, and gets no write.

Checking all files each time was rejected: a history of 3 TB has 200,000. So in a large store a loss of one old file is noticed only within one rotation.

The manual also said that `create` writes a deleted file again. That holds for files that the new checkpoint shares. The state file of an earlier checkpoint exists on no node any more, so that backup stays damaged.
`verify` now says whether the newest one is intact.

**Test.** `BackupTest.writerNeverReportsABackupThatLacksAFile` and `writerLeavesTheMountPointOfAnAbsentVolumeEmpty`.

**Cost.** Each backup makes lookups for up to 200 ms more, and `create` looks each file up once more.
