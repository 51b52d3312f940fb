# A category's sign-off also covered a row that a later worklist had taken over

**Found by** a model-written test of the fixes. It was a regression of `effect-open-on-two-worklists.md`.

**Symptom.** The response said `"signed": 1`, but a second row got the actor and the note. An operator who read that row took the payout for reversed.

**Cause.** The sign-off of a category that cannot grow has no ids, and applied to all its rows.

**Fix.** It now has the ids of the superseded rows that it omits.

**Cost.** A component of `SignOff.CategorySize`, in schema version 7. Earlier sign-offs omit nothing.

**Test.** `WorklistViewTest.signOffOfACategoryOmitsASupersededEffect`.
