# Pages of effects got 507 beyond the memory budget

- **Found by** the model-written report `journal`.
- **Symptom:** For a `done` repair, the pages of `effects` were refused if the budget had no room for the written fields. The streamed list was not.
- **Cause:** Pages shared one computation with the summary, whose top fields need a replay of the closure.
- **Fix:** A committed repair's pages of effects are computed from the shards' records alone.
- **Cost:** One more scan of those records, and one more file of rows, at the first page.
- **Test:** `MemoryBudgetTest`, and `ReportLimitsTest.streamsTheEffectsWithoutAnyMemory`.
- **The worklist** kept the ids of its effects in the budget, and was refused too. It now takes at most half of the free budget, and puts the rest in a spill file (`EffectIdStorage`), which is freed by the garbage collector. Test: `WorklistViewTest.worklistBeyondTheMemoryBudgetHasAllItsEffects`.
