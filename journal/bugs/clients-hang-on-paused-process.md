# The Java clients hang on a paused process

**Found by** a model-written test of the clients.

**Symptom.** While the first log node was paused, `repair list` and `repair plan --ids-file` printed nothing for 10 minutes, and then failed. `callIdempotently` failed after 60 s
on a paused home process, although the standby served.

**Cause.** One attempt's timeout was longer than the time for all retries, and a list's body had none. It cannot be short, since a scan or a handler may take that long.
A log node that forwarded a selection to a paused coordinator had the same flaw.

**Fix.** `ProbedCalls` checks `/health/live` each second while a call waits for headers or body, as log nodes already did for bodies. It gives up after a probe of 6 s, or 3 s for
`callIdempotently`. Nodes without a response do not end an admin call before each URL was tried. `ServiceClient` has a connect timeout, and tries a process that has timed out last for 10 s.

**Cost.** Two virtual threads per such call, and a health check per second of waiting. A list breaks off if its node stalls for 7 s.

**Tests.** `AdminClientTest.leavesAPausedNodeAlsoAfterTheRetryTimeout`, `ServiceClientTest`.
