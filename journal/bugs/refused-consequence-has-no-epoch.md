# The 409 for a late consequence has no epoch

**Found by** the model-written independent check, on real processes.

**Symptom.** A command whose cause a repair has revoked gets 409 without `Untaint-Repair-Epoch`.

**Cause.** `Admission.startCauseLookup` aborts the call before it has an id, and the header is written only with an id.

**Fix.** The call gets its id just before the refusal. An earlier id would let a retried step skip the lookup of its cause. No record has that id.
The simulator's `CauseInvariant` knew such a refusal by its missing id, and now knows it by its message. `refusalOfAConsequenceWhoseEmitHasOnlyMovedIsDetected` failed until it did.

That first fix ignored a shard whose reserved ids are used up, which still sent neither header. Such a call now waits like any other, and is looked up again.

**Test.** `CauseTest.repairUndoesAConsequenceAndRefusesALateOneUntilItIsReverted`, and `RefusedConsequenceTest`.
