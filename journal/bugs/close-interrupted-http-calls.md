# A graceful close interrupted HTTP calls

- **Found by** the model-written report `clients`: children that made HTTP calls in sequence were interrupted by `close()`, and a call with an `Untaint-Context` never returned.
- **Cause.** A resumable call could open a new exchange while its shard drained, so the shard closed in one. `close()` did not count calls with a context.
- **Fix.** During a handover, a new exchange gets the recorded event `DEFERRED`, and its handler sleeps until the handover has ended. Aborting the step instead would lose the result of
  the exchange before it. `close()` waits 35 s for all calls, and fails those that are left. A handover also waits for a call whose records could not resume it.
- **Cost.** Two records for each deferred exchange.
- **Test.** `ResumptionTest.stopWaitsForTheOpenExchangeAndLeavesTheNextOneToTheNextOwner`, `ResumedRequestsTest.closeWaitsForACallWithAContext`.
