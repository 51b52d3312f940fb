# A gateway's 504 left a sale of the Spring example half done

**Found by** a model-written test. While `sellers` was paused behind a gateway, a sale with an idempotency key got 422, and so did its repetition afterwards. Nothing was listed.

**Cause.** The example's client reported only 502 and 503 as outages. Any other status was recorded as the handler's own failure, also in a child request.

**Fix.** It reports every 5xx status, 408 and 429 as `UNAVAILABLE`. That repeats no command: the calling shard knows whether one has run, and then reports `OUTCOME_UNKNOWN`.

**Failed attempt.** An earlier fix covered only 502 and 503.

**Cost.** A child with this client keeps retrying a server that always answers 500 without running a command. Applications that have copied the client need the same change.

**Test.** `UntaintBridgeTest`.
