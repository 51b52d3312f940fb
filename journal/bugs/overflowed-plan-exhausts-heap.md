# A resubmission that was too large for a plan ended the metadata nodes

Found by the model-written report `core`.

**Symptom.** A repair of 4.15 million requests passed the check of the heap. Its resubmission, which should have skipped them all as `too_large`,
ended one leader of log group 0 after another with `OutOfMemoryError`.

**Cause.** After the overflow, the plan still had a node and a decision for each member, and each log group kept each skip with its key and handler.
The check allows 64 bytes per member.

**Fix.** Such a plan has no nodes, skips are created on demand, and a log group keeps only their reasons.

**Cost.** None.

**Test.** `OverflowedPlanTest`.
