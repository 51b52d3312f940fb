# A category's sign-off also covered closed rows

**Found by** a model-written test of the fixes. The fix of `category-sign-off-covers-superseded-row.md` was incomplete.

**Symptom.** 400 reversed payouts were signed off by id. A sign-off of their category during the resubmission reported 50 rows, but closed 51: one payout was reversed, restored, and never open again.
Such a sign-off also put its note on each closed row that was `repeated`.

**Cause.** The sign-off of a category that cannot grow has no ids, and counted as the last sign-off of every repeated row. That included a row whose repetition the signer's worklist did not have yet.
A sign-off that only adds a note, since no row is open, had the same effect in any category.

**Fix.** The sign-off has the ids of the reopened rows that it closes. It closes no other row that has an earlier sign-off.

**Cost.** A component of `SignOff.CategorySize`, in schema version 7. Its ids count toward a repair's limit of 2,000,000 in sign-offs of categories. Earlier sign-offs keep their meaning.

**Test.** `WorklistViewTest.rowThatWasClosedAtACategorySignOffReopens` and `signOffOfACategoryOmitsAClosedRepeatedRow`.
