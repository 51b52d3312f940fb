# An included trace id did not cancel an expired request's effect

- **Found by** a model-written test on real processes, as a gap in [an earlier fix](trace-selector-misses-expired-effect.md).
- **Symptom.** A repair by principal had another principal's trace in `include.trace_ids`. It was `done`, and the delayed effect of that trace's expired request executed.
- **Cause.** `ExpiredScope.create` ignored `include`.
- **Incomplete first fix.** The included traces shared the list and the time bound of the selector's own terms. In another model-written test, the effect executed if the selector had `from`, or a `to` before the request.
- **Fix.** The scope has the included traces in a list of their own, for every principal. Their bound is the start of the retained history, whatever the selector's other members are.
- **Cost.** `ExpiredScope` gains two components, and can have 2,000 trace ids. It is sent in directives, and is not stored. A `from` no longer lets the effects of included traces execute.
- **Left open.** Each list is ignored if it has over 1,000 ids.
- **Tests.** In `ExpiredTraceTest`: `includedTraceOfAnotherPrincipalCancelsTheEffect`, `includedTraceCancelsTheEffectInASelectorWithTraceIds`, `includedTraceCancelsTheEffectInASelectorThatEndsEarlier` and `includedTraceCancelsTheEffectInASelectorWithFrom`.
