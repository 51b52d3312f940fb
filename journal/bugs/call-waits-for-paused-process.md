# `ServiceClient.call` waits 60 s for a paused process (open)

- **Found by** a model, from reading.
- **Symptom:** A call without an idempotency key to a paused process ends only at its timeout. Later calls avoid that process.
- **Cause:** Such a call cannot be repeated, and may still succeed, so the client does not abandon it.
- **Fix:** Not attempted. The health check of `callIdempotently` would end it early, but would give a command an unknown outcome after any pause of 3 s.
- **Test:** `ServiceClientTest.callWithoutAnIdempotencyKeyEndsSoonOnAPausedProcess`, expected to fail.
