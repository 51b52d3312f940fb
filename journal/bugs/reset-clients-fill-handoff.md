# Clients that reset their connections filled a shard's heap

**Found by** a model-run tester, in [the new HTTP loop](../backpressure.md), before any release.

**Symptom.** 400 clients of an expensive query timed out after 0.2 s, reset their connections and retried. The shard ran all their calls long afterwards, and with 128 MiB it exited with `OutOfMemoryError` after 11,000.

**Cause.** Only the limit of connections bounded the queue between the two loops, but a closed connection's call stayed in it.

**Fix.** Closing a connection takes its request out of the queued task, unless that has started. The empty task, of about 40 bytes, stays until the shard's loop reaches it.

**That fix was incomplete.** After an ordinary close, the connection is only half closed, and its client may still read the response. So its call stayed queued, and the same load still exhausted the heap.
The limit of connections does not allow for 12 KB of headers on each, and no budget counted the head of a request that was not pipelined.

**Second fix.** `RequestQueue` counts each queued request's head, its body and an estimated 2 KiB for its connection. From an eighth of the heap on, the HTTP loop responds with 429.
The last admitted call may exceed the bound, so an empty queue admits any size. Health checks and metrics have a separate queue.
With 128 MiB, in one run each, the shard survived 25 s of that load. It answered a command 4.7 s after the load with ordinary closes (43,733 refusals), and at once with resets.

**Tests.** `IngressTest.dropsAQueuedCallWhoseConnectionIsReset` and `refusesCallsWhileAHalfClosedOneFillsTheQueue`.

**Still open.** A starved shard holds calls in `HostedShard`, presumably while it has no lease, and so drains the queue at once. Neither the close listener nor the queue's bound reaches those calls, and each retains its connection.
They run later, although their clients have gone. Before the second fix, a tester found 3,500 to 5,500 of them, and in six runs with resets a command waited from 0 to over 40 s after the load.
With ordinary closes, the version before the HTTP loop also ran out of heap, in a run of 50 s.

**Expected failure.** `StandbyTest.stalledOwnerDropsTheCallOfAClientThatHasDisconnected`. The simulator has no HTTP, so its client is a calling shard that crashes.
