# `ServiceClient.call` waited 60 s for a paused process

- **Found by** a model, from reading.
- **Symptom:** A call without an idempotency key to a paused process ended only at its timeout.
- **Cause:** Such a call cannot be repeated, and may still succeed, so the client did not abandon it.
- **Fix:** It gets the health checks of `callIdempotently`, with a timeout of 12 s. The 3 s of that method would fail calls that succeed today, since a large step may stall a process for 11 s without a failover.
- **An attempt that failed:** Any failure of a check ended the call. A process that stops closes its listener first, so a model-written test of the fix saw 7 of 8 successful commands throw. Now only a timeout counts.
- **Cost:** Two virtual threads per call.
- **Test:** `ServiceClientTest.callWithoutAnIdempotencyKeyEndsSoonOnAPausedProcess`. `callWithoutAnIdempotencyKeyEndsAfterOneHealthCheckOf12Seconds` and `ProbeTest` check the limit of 13 s without a clock.
