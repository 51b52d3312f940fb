# After a rollback, the repetition of a committed command got 400

- **Found by** a model-written test on real processes. A deposit was stored, but its repeated idempotency key got "no public handler", which promises that nothing was written.
- **Cause.** Any process refused the handler before the key's journal was read.
- **Fix.** Such a request goes to the key's owner, which responds with `outcome_unknown` unless its journal lacks the key.
  Returning the stored response was rejected: a request that passes the check could run a handler that is no longer public.
- **Cost.** A keyed request for an unknown handler is forwarded, and gets 500 instead of 400 while its shard does not serve.
- **Test.** `ReplayVersionTest.repeatedCommandOfARemovedHandlerIsNotReportedAsNeverRun`.
