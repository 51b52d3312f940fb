# An attacker's failed copy of a message hid the refusal of the honest one

**Found by** a model tester, on real processes. It was a regression of `86f78d06`.

**Symptom.** An attacker sends a copy of a message and gets 422. A removal selects it and undoes the emitter, so the honest consumer gets 409.
A resubmit pairs the effect as unchanged. The credit was lost, and the worklist was empty.

**Cause.** `MissingConsequences` [dropped each refusal](row-for-selected-consequence.md) with the input of a failed and selected command. A refusal has no principal, so it may be the honest message.
`MissingConsequenceInvariant` had the same exception.

**Fix.** Such a refusal gives an `uncertain_consequence` row, and the manual says that its input may be forged. A lost delivery or a refusal with another input takes precedence. The invariant expects a row for each refusal.

**Cost.** The repetition of a forged command gives a row that a person has to check.

**Test.** `RedeliveryTest.repetitionOfAFailedAndSelectedDeliveryHasAnUncertainRow`, since both refusals have the same record, and `MissingConsequenceInvariant` in random runs.
