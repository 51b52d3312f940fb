# One payout was open on two worklists

**Found by** a model-written test of the fixes. It was a regression of `repeated-effect-missing-from-second-worklist.md`.

**Symptom.** A restored order is undone by a second repair. Its payout is open on both worklists, and stays open on the first after its reversal, so a person can reverse it twice.

**Cause.** The second repair added an `undone_effect` row, and nothing closed the first row.

**Fix.** A row is not open while a later repair has undone the effect's last repetition. It names that repair in `undone_by_repair`.
A review found a relative: a repetition reopened the `undone_effect` row of a withheld effect whose own row was still open. That now needs an earlier sign-off of the own row too.

**Cost.** None measured.

**Test.** `UndoneWithheldEffectTest.executedEffectIsOpenOnlyOnTheWorklistOfTheLastRepairThatHasUndoneIt`, `repeatedWithheldEffectIsOpenOnOneWorklistAfterASignOffOfItsUndoing`.
