# `cluster up` succeeded although a log group without shards had stopped

**Found by** a model-written test of the operator's tools.

**Symptom.** After a restore of that group, it printed "8 nodes are serving.", and searches then did not return.

**Cause.** A log node is ready before the metadata group has checked it, and `up` never probed a ready node again.

**Fix.** Once all nodes have been ready, it probes the log nodes again, and waits for those that report a loss, as it does for a shard.

**Cost.** One more probe per log node.

**Remains.** `cluster up` or `start-host` that starts no shard can return before the check. `/health/ready` then has the reason.

**Test.** `LocalClusterTest`.
