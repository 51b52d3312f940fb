# With `@JsonAlias`, a write during a rollback was replaced by the older value

**Found by** a model-written test of the clients, on real processes.

**Symptom.** The earlier version wrote `iban`, and kept the later one's `payoutIban` as unknown. The later version then read the old account.

**Cause.** Both names went to one member, and the one that sorts last won.

**Fix.** The alias wins. A version that knows both names writes only its own, so both are present only after a rollback has written the alias.

**Limit.** A rollback that sets the member to null or 0 leaves no trace, since those are omitted. `@JsonProperty` has no such case.

**Tests.** `DeploymentTest.readsWhatARollbackHasWrittenUnderAnAlias`.
