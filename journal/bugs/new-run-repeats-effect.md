# A new run repeated an effect of its second run, of a resubmitted child, or of another key

**Found by** the model-written reports `incident` and `clients`.

**Symptom.** A command that ran anew executed a payout that had already been executed, under a new id.

**Cause.** `EmitPairing` knew only a part of the earlier effects. It paired an emit with a cancelled effect that a later run had already
replaced. A resubmitted child did not carry its command's `KeyedRun`, so its effects had no entries. And only the emit's own key was read.

**Fix.** A replaced effect is no partner, and attempted effects come first once several runs have emitted. A resubmitted child keeps the `KeyedRun`.
Each step of a new run first asks all shards of its service for unpaired attempted effects on other keys (`EffectLookups`). If there is one of
the type, an emit without a partner goes on the worklist.

**Not done.** Comparing only equal payloads across keys would miss a payload that holds the order's id.

**Cost.** Two new messages. A step of a new run waits for every shard of its service, and each scans the command's entries. An effect on a key
that no aborted run reached is listed, not executed, if it overtakes the repetition of an attempted effect of its type.

**Tests.** `RepeatedEffectsTest.newRun*` and `thirdRun*`, `RandomIncidentsTest`.
