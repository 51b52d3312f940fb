# An effect that was withheld after its repair had expired was on no list

**Found by** a model-written report of the tester of the core.

**Symptom.** A delayed child of a resubmitted request withheld its payout. The repair's records had expired by then, so its worklist was 410.

**Cause.** The withheld effects were read through the repair's closure, which expires with the repair's first records.

**Fix.** The worklist reads them from the history by the repair's epoch. For what happens after their retention, see `open-worklist-expires.md`.

**Not done.** Keeping the repair while descendants are pending would stop all expiry for a child that sends its successor.

**Test.** `LateWithheldEffectTest`.
