# A repair omitted the payout that an undone request had repeated

**Found by** a model-written test of two incidents.

**Symptom.** A resubmitted order repeats an executed payout, which a person therefore keeps. A second repair undoes the order as forged. Its worklist is empty, so nobody recovers the payout.

**Cause.** A repeated emit is no op of its step, and `undone_effect` covered only effects that had been withheld for a person.

**Fix.** Each effect that an undone request has repeated is an `undone_effect` on the undoing repair's worklist. It is open unless a surviving request repeats it. This covers new runs too.

**Cost.** A further pass over the `unchanged_effect` records, if the repair has undone one.

**Test.** `UndoneWithheldEffectTest.repairListsAnExecutedEffectThatAnUndoneRequestHasRepeated`.
