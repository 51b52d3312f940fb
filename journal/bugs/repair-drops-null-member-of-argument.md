# After a rollback, a repair dropped an argument's explicit null

- **Found by** a model-written test of [an earlier fix](repair-drops-member-of-argument.md). An honest entry's `taxCents` changed from null to 19, the value of the field's initializer.
- **Cause.** The check for unknown members of an argument exempted null, as if a missing member always read as null.
- **Fix.** A null member blocks the repair too. The test that expected the exemption was wrong, and now expects the block.
- **Cost.** After a rollback, a repair also waits for a member that was never set, until a version has it or names it in `@JsonIgnoreProperties`.
- **Test.** `DeploymentTest.repairWaitsWithAnOperationWhoseArgumentHasAnUnknownNullMember`.
