# Evaluated values exhausted the heap of log nodes

- **Found by** a model-written test of the repair fixes.
- **Symptom:** A repair of 12 lists of 1 MB, with 64 operations and 2,000 readers each, ended two log nodes with `OutOfMemoryError`.
- **Cause:** Each folded block kept the evaluated clean value at its end. The budget estimated a block by the real value, which had a few bytes, and eviction kept those values.
- **Fix:** A block counts its evaluated value. Eviction frees all but those of the last block.
- **Cost:** After an eviction, a late member in an old block has the field evaluated from its base again.
- **Test:** `LargeValueEvaluationTest.budgetCountsAndEvictsTheEvaluatedValuesOfBlocks`.
