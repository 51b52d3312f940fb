# A joined process accepts a removed gateway for 30 s

**Found by** a model-written test of the clients.

**Symptom.** After a gateway was removed from `trusted_gateways`, a joined process acknowledged its commands for 29 s more.

**Cause.** It fetched the cluster file every 30 s.

**Fix.** It fetches the file every 2 s, from the node that responded last, and writes its copy only if that differs.

**Cost.** 15 times as many fetches from the metadata nodes.

**Test.** `JoinTest.learnsOfARemovedGatewayWithinSeconds`.
