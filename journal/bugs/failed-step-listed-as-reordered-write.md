# A write that was never made was listed as reordered

Found by a model-written review of the fix for [races of two writes](resubmitted-request-races-with-child.md).

**Symptom.** A late step of a resubmitted request wrote a field and then failed. The write was discarded, but listed as `reordered_write`, which says that it was made.

**Cause.** The guard noted the write when the handler made it, and recorded its notes whatever the step's outcome.

**Fix.** A failed step records only a conflicting write, or [its wait's timeout](order-wait-ignores-program-order.md) without a field.

**Cost.** None.

**Test.** `ResubmissionTest.listsNoReorderedWriteForAStepThatFails`.
