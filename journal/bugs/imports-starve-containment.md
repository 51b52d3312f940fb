# Imports starved every other change

**Found by** a model-written test on real processes.

**Symptom.** With a few hundred imports per second, `untaint contain` printed nothing for 45 s, and contained nobody.

**Cause.** Each import outdated every other caller's `Untaint-Audit-Sequence`, and the client repeated a 412 without a limit.

**Fix.** An import outdates only imports of its service, and with `Untaint-Call-Id` only the same call's other attempts. The client gives up after its retry timeout.
Imports and refusals also have their own share of the audit log, so they push no accepted change out.

**Tests.** `AdminGateTest.importOutdatesOnlyImportsThatCouldRevertIt`, and `AdminRecordsTest.importsAndRefusalsDoNotPushChangesOutOfTheAuditLog`.
