# One client's blocked subtasks stalled those of other clients

**Found by** a model-written test of [the fix for blocked clients](blocked-clients-stall-external-calls.md), on real processes.

**Symptom.** On 16 processors, one client started 6 virtual threads that blocked in a system call. A healthy client that sent its request from a virtual thread got 503 after 30 s.

**Cause.** That fix moved the clients' subtasks from the handlers' pool, with one carrier per processor, to the effects' pool for subtasks, with one per running client.

**Fix.** The clients' pool has one carrier per processor, in addition to one per running client.
The first version also widened the effects' pool, so one effect's subtasks could take every core. `EffectRunnerTest.threadsThatAnEffectStartsShareItsCarriers` showed that in CI.

**Cost.** Up to one more platform thread per processor, on demand.

**Test.** `EventLoopSchedulerTest.subtaskRunsWhileAnotherEffectKeepsOneCarrierPerProcessor`.

## What is left

More subtasks than that, which compute or block outside a socket, still delay the subtasks of others, as in the last release. `subtaskRunsWhileAnotherEffectKeepsAnyNumberOfCarriers` is an expected failure.
A pool per call would end that, at the cost of a platform thread for each call that starts a subtask. It was not built.
