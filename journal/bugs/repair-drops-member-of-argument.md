# After a rollback, a repair dropped a member of an operation's argument

- **Found by** a model-written test of the clients. An honest journal entry lost its tax in a repair that ran on a version without that member. The repair was `done`, without a warning.
- **Cause.** A repeated operation decoded its recorded argument leniently. Only the field's value was checked for unknown members.
- **Fix.** If the argument has an unknown member, the repair is `blocked` until a version has it, or names it in `@JsonIgnoreProperties`. A 0 counts too, since a boxed member would become null, and [so does a null](repair-drops-null-member-of-argument.md).
- **Cost.** A repair parses each JSON argument twice. It also waits for a member that was removed from an argument's type without that annotation.
- **Tests.** `DeploymentTest.repairWaitsWithAnOperationWhoseArgumentHasAnUnknownMember` and `repairRunsAnOperationWhoseArgumentHasOnlyRemovedOrDerivedMembers`.
