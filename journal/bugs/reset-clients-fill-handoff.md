# Clients that reset their connections filled a shard's heap

**Found by** a model-run tester, in [the new HTTP loop](../backpressure.md), before any release.

**Symptom.** 400 clients of an expensive query timed out after 0.2 s, reset their connections and retried. The shard ran all their calls long afterwards, and with 128 MiB it exited with `OutOfMemoryError` after 11,000.

**Cause.** Only the limit of connections bounded the queue between the two loops, but a closed connection's call stayed in it.

**Fix.** Closing a connection takes its request out of the queued task, unless that has started. The empty task, of about 40 bytes, stays until the shard's loop reaches it.

**Test.** `IngressTest.dropsAQueuedCallWhoseConnectionIsReset`.
