# An included trace id did not cancel an expired request's effect

- **Found by** a model-written test on real processes, as a gap in [an earlier fix](trace-selector-misses-expired-effect.md).
- **Symptom.** A repair by principal had another principal's trace in `include.trace_ids`. It was `done`, and the delayed effect of that trace's expired request executed.
- **Cause.** `ExpiredScope.create` ignored `include`.
- **Fix.** If the selector has no `trace_ids`, the scope has the included ones, for every principal.
- **Cost.** None measured, and no format changes.
- **Left open.** A scope has one list of at most 1,000 trace ids, so a selector with `trace_ids` ignores the included ones. One with `request_ids` has no scope, and `include.request_ids` counts as those without a principal. No fix was attempted.
- **Tests.** `ExpiredTraceTest.includedTraceOfAnotherPrincipalCancelsTheEffect`. `includedTraceCancelsTheEffectInASelectorWithTraceIds` is an expected failure.
- **Also open.** In another model-written test, the effect executed if the selector had `from`, or a `to` before the request. A scope has one time bound for the principal and the included traces. No fix was attempted. `includedTraceCancelsTheEffectInASelectorThatEndsEarlier` is an expected failure.
