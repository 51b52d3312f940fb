# A full heap ended an embedded shard's event loop

**Found by** a model-written test, which injects the error.

**Symptom.** Without `-XX:+ExitOnOutOfMemoryError`, an `OutOfMemoryError` outside the loop's tasks stopped the process's shards until a restart.

**Cause.** Netty ends a loop at any error from its polling.

**Fix.** The loop goes on after 100 ms. A message may have been half read, so it first closes all its connections, which peers treat as after any disconnect.

**Not fixed.** A server that passes calls with a context to `EmbeddedShard.call` [can still fill its pool](callee-outage-fills-thread-pool.md). A blocking method holds its thread until it has a result or refuses, and a refusal leaves the request half done. `callAsync` holds none.

**Test.** `NodeEventLoopTest.outlastsAnOutOfMemoryErrorOutsideItsTasks`. A heap that is really full was not tested: Netty can then also lose a timer that it was moving between its queues.
