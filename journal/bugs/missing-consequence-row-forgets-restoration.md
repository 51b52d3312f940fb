# A `missing_consequence` row forgot its restoration at the expiry

**Found by** a model-run tester, on real processes.

**Symptom.** A refused message is delivered again after a revert, and runs, so its row closes. When that command expires, the row opens again, and a person credits twice.
A signed row that the restoration had reopened closes or vanishes, so nobody reverses the second credit.

**Cause.** The [first fix](missing-consequence-row-is-lost.md) retained only a conclusion: "this command is undone since that epoch". "Restored" was still derived from a live record.

**Fix.** The group retains the inputs instead. A `ConsequenceExpired` has the command's epoch, and its cause in each closure. `MissingConsequences` treats it like a live command, so expiry changes no row.
It is written for each delivery of a message of which one delivery was refused, lost, or removed and restored. It replaces `ConsequenceUndone`, which no release has written.

No index leads from a command to the refusals of its message, and none is needed: a refusal precedes the delivery that makes up for it, so it is already retained, or in the same range.
A later delivery that a repair has lost is found by `Terms.ofConsequences`, within each closure's range.

**Cost.** Restored and redelivered consequences also count against the 16 MiB of retained records. In each second in which consequences expire, the leader decodes the retained ones in the background,
and makes one index lookup for each emitter and later closure. That was not measured.

**Test.** `MissedBookingTest.rowsOfMissingConsequencesOutlastTheirCommands`. The lookup of a later, lost delivery has no test.
