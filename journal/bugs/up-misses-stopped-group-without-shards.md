# `cluster up` succeeded although a log group without shards had stopped

**Found by** a model-written test of the operator's tools.

**Symptom.** After a restore of that group, it printed "8 nodes are serving.", and searches then did not return.

**Cause.** A log node is ready before the metadata group has checked it, and `up` never probed a ready node again.

**Fix.** Once all nodes have been ready, it probes the log nodes again, and waits for those that report a loss, as it does for a shard.

**Cost.** One more probe per log node.

**Other hosts.** Only the leader knows whether its log has been checked, so `start-host` also probes the group's replicas on other hosts. The check needs the metadata group, whose hosts may start later.
So it still returns after 10 s, and then says that the log is unchecked.

**Test.** `LocalClusterTest`.
