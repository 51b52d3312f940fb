# The children of a new run blocked their shard's store writer

**Found by** a model-written test of the fixes. It was a regression against `346f68fe`.

**Symptom.** A new run sends 5,000 children with one emit each. Their effects take minutes, and unrelated commands get 429.

**Cause.** Each child's question queued a scan of all the run's effects on the store writer, and so did each resent copy. The queue grew faster than it drained.

**Fix.** `EffectLookups` has at most one scan for each run in progress. It answers all questions that arrived before it was queued, and the others share the next one. A copy of a question adds nothing.

**Cost.** A question can wait for two scans.

**Test.** `DeferredEffectsTest.questionsAboutTheChildrenOfOneRunShareTheirScans`. Without the fix, a shard scans 273,763 entries for 500 children.
