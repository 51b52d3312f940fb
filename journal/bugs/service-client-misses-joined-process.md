# `ServiceClient` cannot reach a service that only joined processes serve

**Found by** a model-written test of the clients.

**Symptom.** After a service's only node of the cluster file was drained and stopped, every call failed with `ConnectException`, while the joined process answered over HTTP.

**Cause.** The client takes its addresses from the cluster file, which a join does not change.

**Fix.** `ServiceClient.addProcess` takes further URLs. The admin API lists the joined processes, but needs the admin token, which a client must not have.
Learning addresses from responses would not suffice: a client that starts after the last node of the file has stopped gets none.

**Test.** `AddedNodesTest.serviceClientReachesAServiceThatOnlyAJoinedProcessServes`.
