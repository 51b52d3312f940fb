# `add-shard` chose the name of an evicted process, and was refused for ever

**Found by** a model-run tester, on real processes. It was a regression of the eviction of removed processes.

**Symptom.** A process `ledger-1` was removed, and 6,200 further removals evicted it. `cluster add-shard ledger` then wrote and started a node of that name, and got 409.

**Cause.** The command avoided only the names in `removed_processes`. Of an evicted name, the metadata group keeps only a hash.

**Fix.** It also asks `GET /v1/placement/processes/{name}`, which checks the hashes. Letting the node take the name was rejected, since a removal must stay final.

**Cost.** One more call for each new shard.

**Tests.** `MemberEvictionTest.evictedNameStillHasItsState`, and `AddedNodesTest.newNodesAvoidTheNamesOfRemovedProcesses` for the call. Only the tester's script covers both together, since an eviction needs 6,144 removals.
