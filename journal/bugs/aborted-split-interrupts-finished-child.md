# An aborted split listed a finished child as interrupted

- **Found by** `RandomMembershipTest`, in its first run.
- **Symptom:** A child request ran to its end, but its sender recorded an unknown outcome, and it was listed as interrupted.
- **Cause:** The drain for a split ended the child's call while its last step waited for the log, so its marker in memory had no outcome. The handover was aborted, and the next delivery found no journal to resume from.
- **Fix:** The drain waits for a call whose handler has ended.
- **Cost:** None known: the handover needs that step to be durable anyway.
- **Test:** `GrowthTest.abortedHandoverOfASplitInterruptsNoChildThatHasFinished`.
