# A `reapply` failed on a callee without a record

**Found by** a model-run tester, on real processes, in 4 of 4 runs. `d43ed2dc` has it too.

**Steps.** A root in group 0 reads a forged value, and calls a callee in group 1 that has no operation, and so no record. Copy group 0's disks. Remove the forgery, and resubmit. Restore the copy, and run `accept-loss`.

**Symptom.** The `reapply` threw a `NullPointerException` in `Executions.describeOriginal`, which stopped a log replica. The repair was cancelled, and keys that had been corrected kept their forged values.
A lost replay did the same, if the callee has operations only with its corrected input.

**Cause.** The callee keeps its revision, while the root's is lost. So it registers with a root that has no outline yet, and is bound without its original input. Its revision makes it active, so it asked for a run at once.

**Fix.** Such a callee reports without a run: `CallData.lacksOriginalInput`. The caller then gets its outline, and binds it again, so that its handler is still checked.
Merely waiting for that binding would deadlock, since a caller runs only after its callees have reported. A changed input without the original one is the obstacle `record_incomplete`.

The other uses of a call's first or last record, and of `CallData.getStart`, were read. Each has a guard, or a binding.
With 40% of the generated callees changed to have no or only conditional operations, `LostReplayTest` failed 19 of 210 seeds before the fix, and none after it. That change of the generator is not committed.

**Cost.** One more binding for a callee that registers before its caller has an outline, if the request precedes an earlier replay.

**Tests.** `LossLimitsTest.reapplicationRerunsTheCallerOfACalleeWithoutARecord` and `reapplicationRebindsARevisedCalleeWithoutARecord`.
