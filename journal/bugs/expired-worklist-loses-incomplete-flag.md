# An incomplete worklist was served as complete after its repair expired

**Found by** a model-written test of real processes.

**Symptom.** An accepted loss took the record of a forged payout. After the retention and a restart, `repair worklist` no longer warned, and exited with 0.

**Cause.** For an expired repair, a group compared the loss with the end of the selector, and not with the first member.

**Fix.** It also checks the closure, and marks the worklist as incomplete when it drops that.

**Cost.** The mark is one epoch, so the expired worklists of earlier repairs are flagged too. A closure that an earlier release has dropped leaves no mark.

**Test.** `IncidentLossTest.worklistStaysIncompleteAfterItsRepairExpires`.
