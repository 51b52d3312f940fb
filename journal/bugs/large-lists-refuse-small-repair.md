# A repair of a few large lists was refused for memory

- **Found by** a model-written test of the repair fixes.
- **Symptom:** With a budget of 88 MiB, a repair of 14 lists of 1 MB was refused. The previous release repaired 30.
- **Cause:** All fields were in the middle of a block at once. Each kept two evaluated values and its request, which nothing freed before a refusal.
- **Fix:** Near the budget, the values for which no fold waits become checksums, and the blocks' evaluated values are freed.
- **Cost:** Near the budget, operations are evaluated again from the base, also by staging.
- **Test:** `LargeValueEvaluationTest.tracesManyListsWithABudgetOfFiveValuesEach`.
