# A resubmission overwrote the later write of a restored child

Found by the model-written report `incident`.

**Symptom.** A checkout set `pending`, a clerk `review`, and the checkout's child `paid`. Two repairs undid the checkout and the clerk's request.
Resubmitting both, oldest first, ended with `review`, and exit status 0.

**Cause.** Each write of a resubmitted request and its descendants counted at the position of the original's first write to the field, so `paid`
looked older than `review`.

**Fix.** A resubmitted request also carries the position of its original's last write to each field. Its writes count up to that position for every
other request, so the clerk's is skipped as `write_conflict`. The check before a request starts now uses the positions of the whole tree, as the
shards' guards do. Before, a child could pass that check and then fail its step, which left the request half applied.

**Cost.** `Rerun` has one more list in schema version 5. A request that an earlier release resubmitted has only its first positions.

**Test.** `ResubmissionCasesTest.keepsTheLaterWriteOfAChildThatAnEarlierResubmissionRestored` and `skipsTheWholeRequestIfItsChildWouldMeetAConflict`.
