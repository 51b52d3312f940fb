# Waiting children exhausted their receiver's heap

- **Found by** the model-written report `stress`: 2,000 children each read 200 KB and waited for a stopped service. Their receiver exited with `OutOfMemoryError`, again at each restart.
- **Cause.** A child must not fail for the load of others, so `CallMemory` counted its bytes and never refused them.
- **Fix.** Beyond a share of the budget (`ChildMemory`), the call's attempt is deferred, and resumed later from its records. Callees have a reserve for each depth, or their waiting callers could exclude them for ever.
  A command with an idempotency key is deferred too, since a handler that caught the refusal would diverge. The thread of a deferred handler now ends: it stayed parked, with all its data.
  The step after `callOverHttp` [can be deferred](aborted-step-loses-http-result.md) if the result can be recorded. A child that no other attempt could continue is interrupted once other calls hold the whole budget.
  A crash would interrupt it too.
- **Cost.** A deferred step runs again.
- **Tests.** `ChildDeferralTest`, `CallMemoryTest`.
