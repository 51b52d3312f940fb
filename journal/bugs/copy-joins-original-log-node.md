# A copy whose file named a log node of the original joined it

**Found by** a model, from reading.

**Symptom.** A cold copy has all ids and certificates of its original. If its file kept the address of one log node, that node took the copy's replicas as its peers, and the copy's processes as its own at new addresses.
On real processes, the original's log group then stopped with a loss. With the fix, it served on and had only its own keys.

**Cause.** Only addresses distinguished the two, and a log node must accept a peer or a process that has moved.

**Fix.** `cluster up` already recognizes a copied directory, and gives it a new admin token. It now also writes a random `copy_id`, which is part of both handshakes and of nothing stored.

| rejected | why |
|---|---|
| Refuse a peer whose file differs in most addresses of the log nodes | A copy that keeps two of three looks like the move of one node, and hosts behind proxies have different files. |
| A new `cluster_id` | The stores, the logs and the causes have the old one. |

**What remains.** A copy that is made without `cluster up`, such as of volumes, needs its `copy_id` by hand. No node can tell it from a cluster that is being moved host by host.
`DivergedClusterTest.copyWithoutACopyIdIsRefusedAtTheBackupUrlOfItsOriginal` is expected to fail.

**Cost.** If a copied directory is meant to replace its original on one of several hosts, remove the original first, or the `copy_id` afterwards.

**Tests.** `ClusterDirectoryTest.copyFailsTheHandshakesOfItsOriginalAtAnyAddress` and `CopiedClusterTest.refusesACopyAtTheOriginalsAddresses`.
