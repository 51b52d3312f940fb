# A revert or a resubmit erased a signed worklist row

**Found by** a model-written test of the unchanged product.

**Symptom.** An operator reversed a listed emit by hand, and signed its `undone_effect` row. The revert deleted that row, so the restored payment stayed reversed. An unrelated resubmit moved such a row to its own worklist, unsigned.

**Cause.** The row was derived from the newest closure that has the request.

**Fix.** A listed emit is a held emit, so each repair records what it does with it, and a revert holds it again. For the emits of earlier releases, each closure with the request gives an event, and a group keeps these when the closure expires.

**Cost.** One component in the retained worklist records.

**Test.** `DeferredEffectsTest.revertHoldsTheListedEmitThatARemovalHasCancelled`, `RetainedWorklistsTest`.
