# A command got two request ids

- **Found by** a model-written independent check, in a history after a handover.
- **Cause.** `RequestForwarder` forwarded a command again after its own shard had failed it with 503, although it had recorded a read.
- **Fix.** It was fixed without a test: only a command without an id, or with an idempotency key, is forwarded again.
- **Test.** `FailoverTest.doesNotForwardACommandAgainThatHasRecordedARead`.
