# A replay stops an honest request for a rerun on an outdated value

**Found by** the simulator, with `--all-repairs --spilling --leader-changes`, seed 842022085 on ec03a113.

**Symptom.** A request was removed as `pinned_field`, and its effects were compensated, although its write to the pinned field was the same in every pass.
Its step applied a service's operation to a field, read the result, and added that to the pinned field.

**Cause.** The step had run again on an outdated value. If an operation's input differs, the later reads pass until an executor has evaluated that operation, which happens only for a placed step.
A step that stops is not placed. So its reads were never checked, and the stop became final. The same held for every other reason for which a rerun's step stops.

**Fix.** `StepWalk` treats such a step as different, so the call runs again on the present value. That costs one more rerun. A request with an obstacle stops at that step in any case.

**Test.** `UncertainStopTest`. The seed passes on ec03a113 with this change.
