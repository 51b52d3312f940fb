# The concurrency limiter refused healthy commands

- **Found by** the model-written reports `record` and `stress`: 73% of local commands got 429 while another log group stalled, and all did after a short overload while 200 commands slept.
- **Cause.** Requests that timed out in an outage counted as slow. A limit rose only on a completion, and each refusal postponed its end, so sleeping requests above it kept it in force.
- **Fix.** A request that met an outage gives no latency sample. A limit also ends after 2 s without a completion, unless the event loop is saturated.
- **Cost.** In a stall of more than 2 s, only the bound of 10,000 requests applies.
- **Tests.** `CalleeOutageTest`, `ConcurrencyLimiterTest`.
