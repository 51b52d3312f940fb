# A rerun keeps a stale result of its own operation

**Found by** the simulator: seed 841005232 on 52871b0e, with `--all-repairs --causes --leader-changes`. It reported a needless `ALLOW_COMPENSATIONS`, and also two wrong responses and an extra held emit.

**How it showed.** A step applied a service's operation to a field, read the result, and passed it to a callee. The replay ran it on a tentative value, and the field then got its recorded value back.
The replay committed the rerun from the tentative value: a wrong answer.

**Cause.** The original was invalid only because the callee had answered the rerun's input. The rerun's step was valid for the moment, since no executor had applied its operation to the present value.
It had the original's actions, so `StepWalk` placed the original's step for it, and the fold had no operation to evaluate. `KeyFields.hasUncertainValue` prevents that sharing, but knew only values that are uncertain before the step.

**Fix.** It also counts a read that follows the step's own unevaluated operation. The rerun's step is then placed, evaluated and refuted. That costs one task in this case.

**Test.** `UncertainScanTest.rerunThatReadsItsOwnOperationIsCheckedWhenTheRecordedValueReturns` gets 5 instead of 90 without the fix. The seed passes on 52871b0e with this change alone.
