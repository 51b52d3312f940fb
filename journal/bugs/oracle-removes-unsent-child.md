# The oracle removes a child that only an earlier pass stops

**Found by** the simulator, with `--all-repairs --spilling --leader-changes`, seed 842020463 on ec03a113. The product was right.

**Symptom.** The oracle reported that a second replay kept a request that it may not restore.

**Cause.** The first pass of the first replay stopped a child after the pass's horizon, so the child did not join R. A later pass did not send it, and the repair listed it as unsent.
The oracle's claim did not tell unsent children from stopped ones, so it added the child to R. The second replay sent it again.

**Fix.** `RepairClaim` has the unsent children, and no stop adds them to R. If the last pass sends and stops one, that is a violation.

**Test.** `LaterRepairTest`, whose two cases with an unsent child fail without the fix. The seed passes on ec03a113 with this change.
