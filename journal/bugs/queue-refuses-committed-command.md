# A repeated command got 429 although it had committed

**Found by** a model-run tester. A shard's loop was busy, and its queue full. A client repeated a committed command with its `Idempotency-Key`, and got 429, which says that nothing ran. It could then pay again under a new key.

**Cause.** The HTTP layer refused without a look at the key. The bound on its queue made that easy to reach. The limits on bodies, connections and authentications, and a failed authenticator, had the same mistake in `76ec455c`.

**Fix.** All of them build their response with `Responses.createRefusal`, which gives a request with a key 500 and `outcome_unknown`.

**Cost.** Under such overload, a first attempt gets 500 too, so the client must repeat it with the same key.

**Test.** `IngressTest.refusesCallsWhileAHalfClosedOneFillsTheQueue` and `answers429WhileBodiesExceedTheMemoryLimit`.

## An evicted connection

**Cause.** A connection that was evicted while it looked idle got 429 at once. A keyed request that was then in transit took that as its response, although the server had not seen its key.

**Fix.** Such a connection gets 500 and `outcome_unknown`. One whose request head has arrived still gets the refusal for that head.

Keeping the connection until its next head was rejected: it only moves the limit, at which the same race remains.

**Cost.** At the limit of connections, a request without a key that is in transit gets 500 too, although it has not run. Only the message says so.

**Test.** `IngressTest.evictsTheOldestWaitingConnectionAndClosesAnIdleOne`.
