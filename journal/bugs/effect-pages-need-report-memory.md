# Pages of effects get 507 beyond the memory budget (open)

- **Found by** the model-written report `journal`.
- **Symptom:** For a `done` repair, the pages of `effects` are refused if the budget has no room for the written fields. By reading, so is the worklist, if it has none for the ids of its effects.
- **Cause:** Pages share one computation with the summary, whose top fields need a replay of the closure.
- **Extent:** The streamed list, which `untaint repair export ID effects` reads, needs no budget. So the irreversible effects of a `done` repair stay available. `ReportLimitsTest.streamsTheEffectsWithoutAnyMemory` shows that for a log group with a budget of 0.
- **Fix:** Not attempted. Pages would need a computation of their own.
- **Test:** `ReportLimitsTest.pagesTheEffectsWithoutAnyMemory`, expected to fail.
