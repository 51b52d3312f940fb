# `pinned-writes` omitted requests that were already removed

**Found by** a model-run developer, as the cost of [another fix](commit-without-confirmation-or-bound.md).

**Symptom.** A repair that marked a removed request needed `keep_pinned_writes`, but its list was empty.

**Cause.** The list had only the writes of the requests that the repair newly removes.

**Fix.** It also has those of the earlier closures' members that are still removed, and that the selector matches.

**Cost.** With pins, the list and the summary read the write column for the members of all retained repairs.

**Test.** `ListCompletenessTest.pinnedWritesIncludeThoseOfAMarkedRequestThatWasAlreadyRemoved`.
