# A `reapply` fails on a callee without a record

**Found by** a model-run tester, on real processes, in 4 of 4 runs. **It is open.** `d43ed2dc` has it too.

**Steps.** A root in group 0 reads a forged value, and calls a callee in group 1 that has no operation, and so no record. Copy group 0's disks. Remove the forgery, and resubmit. Restore the copy, and run `accept-loss`.

**Symptom.** The `reapply` throws a `NullPointerException` in `Executions.describeOriginal`, which stops a log replica. The repair is cancelled, and keys that had been corrected keep their forged values. With a replay in place of the resubmit, it passes.

**Cause.** The callee keeps the resubmit's revision, while the root's is lost. The root has no outline yet, so `Callees` binds the callee without an input or an original input. Its revision makes it active, so it asks for a run at once.

**A likely fix, not tried.** The callee should wait for a binding with the original input, as after `UnconfirmedBindings.unbindCallee`.

**Test.** `LossLimitsTest.reapplicationRerunsTheCallerOfACalleeWithoutARecord` is expected to fail with that exception.
