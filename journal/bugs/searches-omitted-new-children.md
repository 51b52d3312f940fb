# Searches and lists omitted or misdescribed the children of a replay

**Found by** model-written tests of the unchanged product.

**Symptom.** `find requests` lacked a child that a selector with the same terms marked, and nothing named the writer of its value. A second replay ran such a child again, and listed and counted nothing. A new child that failed was `ran`.
A released child had a row of nulls, as a lost honest request. `undone` had the forged input of a child that a replay had corrected, so a person would enter the forged amount again.

**Cause.** Each of these read only step records, or took "new" for "added by this repair". The revision of a removed child lost its input.

**Fix.** Searches and lookups share `AddedChild`, the last send that any repair gave the child. A search lists such children after the records, with the id as the cursor: one revision can hold many, so its offset cannot be one.
A revision that unsends a child keeps its last send, from which `undone` and `GET /v1/requests/ID` take the input. A compensation names its writers without a record. `new-children` has the status `failed`.

**Limits.** A repair that an earlier release has committed lacks the last send, so its `undone` still has the original input. A new callee's steps are not shown.

**Cost.** Every lookup reads the revisions of the new children, and `undone` those of its repair. A child that runs again now counts towards the bound on reruns. Revisions have one more optional member.

**Test.** `NewChildSelectionTest`. `NewChildInvariant` compares searches, selectors and containments with the oracle in the random runs.
