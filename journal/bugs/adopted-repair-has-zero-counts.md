# A repair that survived the loss of group 0 showed counts of 0

**Found by** a model-written test on real processes.

**Symptom.** After `accept-loss --group 0`, the repair had 0 marked requests and effects, and the warning that its selector matches no command. All but the last of several also had 0 changed fields.

**Cause.** The metadata group took over only the size of the closure, and the status showed each lost count as 0.

**Fix.** The group counts the marked requests in its closure. The commit is flagged as adopted, so the status has null for each lost count, and a warning.
The totals of fields and effects were only in the metadata log, and no other group has the share of group 0.

**Cost.** One component each in `CommittedRepair` and `Repair.Committed`. A true count of 0 is null too.

**Tests.** `IncidentLossTest.adoptedRepairKeepsItsRequestCounts`, `RepairStatusJsonTest`.
