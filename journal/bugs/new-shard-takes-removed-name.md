# `add-shard` gave its node the name of a removed process

**Found by** a model-written test on real processes.

**Symptom.** The coordinator refused the new node as removed.

**Cause.** The name was compared only with the placement's processes, which omit removed ones. `NAME-home`, and the names of `add-service`, were not checked at all.

**Fix.** The placement has `removed_processes`, and both commands take the first unused name.

**Cost.** One more member of `GET /v1/placement`.

**Test.** `AddedNodesTest.newNodesAvoidTheNamesOfRemovedProcesses`.
