# A resubmission listed an effect that an aborted run had executed

**Found by** seeds 256 and 847 of `RandomIncidentsTest`, of 2,250.

**Symptom.** A command executes a payout, is aborted, and runs anew. A second repair undoes a request of the new run before it has repeated the payout.
The resubmitted request puts the payout on a worklist. A person who acts on that row pays twice.

**Cause.** A resubmission knew only the footprint of its original, which does not reach the command's aborted runs.

**Fix.** A resubmitted request of a new run also reads the aborted runs' effects on its key from the store, and repeats those that its run has not consumed.
Its pairing has the run's id, so that no other request of the run consumes the same effect.

**Failed attempt.** Those effects first took precedence over the footprint's. A request then left unused an equal effect that only it could consume, and its child listed one (seed 51).

**Cost.** Such a request waits until its shard has finished the current repair.

**Tests.** `RepeatedEffectsTest.resubmittedChildOfANewRunRecognizesTheEffectOfTheAbortedRun`, `resubmissionOfANewRunKnowsAnEffectThatOnlyTheAbortedRunEmitted`, and seed 847 in `RandomIncidentsTest`.
All three fail with the fix disabled. Seed 256 no longer reaches the case.
