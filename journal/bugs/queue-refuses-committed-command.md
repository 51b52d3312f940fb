# A repeated command got 429 although it had committed

**Found by** a model-run tester. A shard's loop was busy, and its queue full. A client repeated a committed command with its `Idempotency-Key`, and got 429, which says that nothing ran. It could then pay again under a new key.

**Cause.** The HTTP layer refused without a look at the key. The bound on its queue made that easy to reach. The limits on bodies, connections and authentications, and a failed authenticator, had the same mistake in `76ec455c`.

**Fix.** All of them build their response with `Responses.createRefusal`, which gives a request with a key 500 and `outcome_unknown`.

**Cost.** Under such overload, a first attempt gets 500 too, so the client must repeat it with the same key.

**What is left.** A connection that is evicted while it looks idle gets 429 at once. A keyed request that is then in transit takes that as its response. The server has not seen the key, so it cannot do better
without denying all other requests in transit the knowledge that they have not run.

**Test.** `IngressTest.refusesCallsWhileAHalfClosedOneFillsTheQueue` and `answers429WhileBodiesExceedTheMemoryLimit`.
