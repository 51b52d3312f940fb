# A selection counted a released child twice

**Found by** a model-run developer.

**Symptom.** `/v1/selections` counted a sender and its released child as three commands.

**Cause.** The child matches under its held id, from its revision, and under its new id. Those records can be in different log groups.

**Fix.** A match carries its held id, and the counts omit a held id whose release matches too. The resolved selector still has both.

**Test.** `ListCompletenessTest.selectionCountsAReleasedChildOnce`.
