# Two clusters could share a backup URL

**Found by** a model-written test. A second cluster was accepted while the first one's first backup was uploading. `s3:bucket/prefix` was taken for a local directory.

**Cause.** Only the newest manifest named the owner, and only a text with `://` counted as a URL.

**Fix.** A writer claims the URL with a file in `clusters/` before it uploads, and then looks for other claims. `verify` refuses a mix of clusters, and `restore` prints the cluster's id. A path with a colon in its first segment is refused.

**Test.** `BackupTest.refusesAUrlToWhichAnotherClusterIsUploadingItsFirstBackup` and `BackupStoreTest.refusesOtherUrls`.

**Cost.** One more file. Two clusters that claim a URL at the same instant may both be refused.
