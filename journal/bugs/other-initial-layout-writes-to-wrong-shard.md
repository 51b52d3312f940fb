# A process with another initial layout wrote to the wrong shard

- **Found by** the model-written report `operator`.
- **Symptom:** a shard was added to the cluster file without its entry in `added_nodes`. Commands through that process, or through one that joined later, got 200, and later reads missed them.
- **Cause:** only the opening of a stream compared the initial layouts. The process still forwarded requests by its own layout, and a shard trusts its sender's routing, which may be newer than its own.
  Log nodes also reloaded the changed file, and passed it to joining processes.
- **Fix:** the handshakes of the transport and of the replicas include the initial layout's digest, so all nodes that can exchange a message map each key to the same initial shard. A running node ignores a file with another initial layout.
- **Cost:** the handshake's text changes. A log node with a wrong file, which used to work, is now refused.
- **Tests:** `TransportTest.refusesNodeWithAnotherInitialLayout`, and the watcher's test in `ClusterFileTest`.
