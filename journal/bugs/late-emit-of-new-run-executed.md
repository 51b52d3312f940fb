# After 48 hours, a new run's changed emit was executed beside the first

**Found by** a model-written test of the unchanged product.

**Symptom.** A forged run paid 99 at once. The new run's child paid 80 after its honest delay of 3 days, without a decision.

**Cause.** After 48 hours no emit was deferred, and the listing that should replace this tested a verdict that never occurs.

**Fix.** Every emit of a new run is deferred. A store keeps an aborted run's effects as long as its repair's closure, so each shard looks that up after its scan. If it has expired, the emit is listed.
Listing all emits after 48 hours would have been simpler, but would hold every reminder and instalment of such a command.

**Cost.** One lookup per shard and question after 48 hours. A recurring job that a new run has started gets its emits listed once the aborting repair has expired.

**Test.** `RepeatedEffectsTest.lateChildOfANewRunListsItsChangedEffectAndExecutesOneOfAnotherType`.
