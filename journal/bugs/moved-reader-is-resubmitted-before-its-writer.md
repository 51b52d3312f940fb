# After a repair during a move, a withdrawal was resubmitted before its deposit

**Found by** a model-written test of the core, on real processes.

**Symptom.** While a shard's records were being copied to another group, one repair undid a deposit, and the next the withdrawal that had checked it. After the handover,
resubmitting the later repair first ran the withdrawal without funds, and listed it as `completed` for good.

**Cause.** The plan searches for the writes that earlier repairs undid from their closures' first offsets. In the target group, those lay after the copied records.

**Fix.** `SurvivorReads` widens the closures by the copied ranges, as reports do. The other users of the saved closures read no first offset.

**Cost.** After a move or a split, that search of a key starts at the copy.

**Test.** `ResubmissionAfterMoveTest`.
