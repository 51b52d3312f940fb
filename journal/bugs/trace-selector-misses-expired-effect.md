# A repair by trace ids did not cancel an expired request's effect

- **Found by** a model, as a limit of the fix of `old-delayed-effect-cannot-be-cancelled.md`.
- **Symptom.** A forged effect had a delay above the retention. A repair that named its trace id was `done` and left it, and the lift executed it.
- **Cause.** Only the expired steps had the trace id.
- **Fix.** A `StoredEffect` ends with its request's trace id, and the `ExpiredScope` of a directive has those of the selector.
- **Cost.** A trace id in each pending effect, which earlier builds cannot read, and two components in `ExpiredScope`.
- **Left open.** An effect that an earlier release has stored has no trace id, and nothing can restore it. Each directive repeats the ids, so a selector with more than 1,000 cancels no such effect.
  Nor does one with `service`, `handler` or `exclude`, since a pending effect has no root call.
- **Tests.** `StoredEffectTest`, `ExpiredTraceTest`, and `repairByTraceIdCancelsADelayedEffect` in `ExpiredSenderTest`. `selectorWithManyTraceIdsCancelsTheEffect` is an expected failure.
