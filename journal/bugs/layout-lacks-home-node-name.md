# `move-stream` accepted no name for an added service's `NAME-home` node

**Found by** a model-written test of the fixes. `new-shard-takes-removed-name.md` made it reachable.

**Symptom.** `add-service s1 --host` named its node `s1-0-home`. `move-stream` refused `s1-0`, which the operator's cluster file lacks, and `s1-0-home`, which the coordinator's lacks.

**Cause.** The layout gave a node that the coordinator's file lacks the default name of its shard.

**Fix.** It gives it the name of the registered process.

**Cost.** None.

**Test.** `AddedNodesTest.layoutHasTheNodeNameThatAnAddedServiceRegistered`.
