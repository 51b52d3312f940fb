# Waiting children exhausted their receiver's heap

- **Found by** the model-written report `stress`: 2,000 children each read 200 KB and waited for a stopped service. Their receiver exited with `OutOfMemoryError`, again at each restart.
- **Cause.** A child must not fail for the load of others, so `CallMemory` counted its bytes and never refused them.
- **Fix.** Beyond a share of the budget (`ChildMemory`), the call's attempt is deferred, and resumed later from its records. Callees have a reserve for each depth, or their waiting callers could exclude them for ever.
  A command with an idempotency key is deferred too, since a handler that caught the refusal would diverge. The thread of a deferred handler now ends: it stayed parked, with all its data.
- **Left open.** A step that no other attempt could repeat, such as the one after `callOverHttp`, is counted but never deferred.
  So many such children can still fill a heap. Deferring the step would lose the call's result; a bound must apply before the HTTP call starts. That was not attempted.
- **Cost.** A deferred step runs again.
- **Tests.** `ChildDeferralTest`, `CallMemoryTest`. `ChildDeferralTest.unrepeatableStepsStayWithinTheBudget` is an expected failure: 48 children hold one value each, with a budget of 24.
