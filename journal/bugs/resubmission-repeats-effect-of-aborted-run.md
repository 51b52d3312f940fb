# A resubmission repeated the effect of an aborted run

**Found by** the model-written report `incident`.

**Symptom.** A command ran anew, was undone and was resubmitted. A payout of its aborted run was executed again, under a new id.

**Cause.** The footprint read only the ops of the undone run. An emit that the run had withheld was not among them, so it shifted the
sites of the later emits, and its attempted partner was unknown.

**Fix.** A paired emit records its type, its payload digest, its partner, and whether an aborted run has other attempted effects of the type.
`TreeEffects` joins these with the statuses, by effect id. A withheld emit of schema version 4 has no type, so it counts as an attempt of every type.

**Cost.** The paired emits of a step have a new encoding, with a flag of their own. The old one is still read.

**Tests.** `RepeatedEffectsTest.resubmissionOfANewRun*`, `RandomIncidentsTest`.
