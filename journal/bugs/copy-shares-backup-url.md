# A copy could back up to its original's URL

**Found by** a model-run tester of [the `copy_id`](copy-joins-original-log-node.md).

**Symptom.** `backup create` of a copied cluster to its original's URL succeeded. A restore then took that newest backup, and silently had the copy's data instead of the original's.

**Cause.** The claim and the manifests named their owner by `cluster_id` alone, which a copy keeps.

**Fix.** For a copy, both have `CLUSTER_ID (copy_id COPY_ID)`, so the existing checks of `create`, `run` and `verify` apply, and `restore` prints it. Other clusters' files are unchanged.
A backup host has its own cluster file, which may lack the `copy_id`. So each cut also compares that id with the coordinator's.

The newest manifest's cluster file has the `copy_id` too. Reading it there was rejected: a lost or corrupt file must not prevent the next backup, and a claim has no such file.

**Cost.** A copy needs a URL of its own, even if it replaces its original. A copy without a `copy_id` is still not detected.

**Test.** `BackupTest.refusesACopyAtTheUrlOfItsOriginal`.
