# A disk of an earlier cluster evicted a healthy replica

- **Found by** the model-written report `operator`. That two stale spares confirm each other was a documented limit.
- **Symptom:** a log node started with a disk whose `replacements` file said that its peer had been replaced. All nodes took that over for good, and the group stopped.
- **Cause:** the file is outside the lineage check, and only a single spare's was distrusted.
- **Fix:** `ReplacementVerifier`. Nodes pass on only records that a current replica has proven. A group that starts decides by its disks' last steps. A node drops a record that its group refutes in three rounds, and starts its role again.
  Services' processes, which never forget a record, get only proven ones.
- **Rejected:** trusting only running replicas. A group needs its records before any replica can run.
- **Cost:** a probe's response has more fields. After a start, processes learn the records only once a log node has joined its group.
- **Tests:** `ReplacementVerifierTest`, `ReplicaReplacementTest.replacementsOfAnEarlierClusterEvictNoRunningNode`.
