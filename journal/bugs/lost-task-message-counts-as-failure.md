# A lost message counts as a failure of the shard, and refuses a replay

**Found by** the simulator, with `--all-repairs --causes --scale membership`, seed 841051474 on 52871b0e.

**Symptom.** A replay was refused because a shard "has failed 3 times while it ran the same handlers". The network had dropped each `RunTask`, while the shard crashed once and moved once.

**Cause.** `ExecutorClient` counted each instance that lacked the task, also the one to which it had been sent, and which was still running.

**Fix.** An instance counts only if the task was last sent to another owner of the stream.

**Not changed.** Three changes of the owner during one task still refuse the repair, also if they are graceful, or if the task never arrived. The operator then starts it again.
A handler that calls `System.exit` also releases the stream, through the shutdown hook, and one that halts its process may leave no acknowledgement. So neither a release nor a missing acknowledgement shows that the task is harmless.

**Test.** `HeapShortageTest.taskThatIsLostInTransitIsNoFailureOfItsShard`. `gracefulRestartsDuringOneTaskAreNoFailuresOfItsShard` is expected to fail.
