# `lost-replies` omitted most callers of a forged outage

**Found by** a model-written test of the unchanged product.

**Symptom.** A forged value ended a callee's process, and six callers stored a fallback. The plan listed one. A caller that a removal had undone and a resubmit restored was on neither list.

**Cause.** A shard recorded only the calls that may have started, although the outage fails the others too. The list had its own test for "is removed", which took a restored request for a removed one,
and it knew only the keys that its own repair corrects.

**Fix.** The one place that completes a call records every interruption. The list asks `Closure.findRemoval`, and for a restored request also uses the keys of the earlier repairs.

**Limits.** The fallback still survives. A step that ends its process leaves no record of what it read, so no rule can tell a forged outage from an honest one, and removing every caller would lose honest work.

**Cost.** One small record for each call of a command that an outage fails. A failure that a callee passes on gives a row for each call.

**Test.** `LostReplyTest`.

A review of the fix found that a repair of new children alone seemed to start in the year 2058, so it listed no caller at all. Its reports now start at the first retained replay.
