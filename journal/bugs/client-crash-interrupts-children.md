# A client's command that ended the process got harmless children interrupted

- **Found by** a model-written test of the clients: 1 or 2 of 5 children stayed debited after ten crashes that a client caused.
- **Cause.** `CrashLoopGuard` ran a suspected step apart from other children's steps only. After each start, that step and the client's waited for the same commit, so the step was open at every crash.
- **Fix.** After two crashes, the step starts apart from all other steps of its shard. Other shards of the process are not held.
- **Cost.** Each such step holds the shard's calls for one or two commits, and for 2 s at most.
- **Test.** `ChildRequestsTest.clientCommandThatEndsEachProcessStopsNoChild`.
