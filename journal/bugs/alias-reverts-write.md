# With `@JsonAlias`, a write during a rollback was replaced by the older value

**Found by** a model-written test of the clients, on real processes.

**Symptom.** The earlier version wrote `iban`, and kept the later one's `payoutIban` as unknown. The later version then read the old account.

**Cause.** Both names went to one member, and the one that sorts last won.

**A failed fix.** The alias was made to win, since a version that knows both names writes only its own. A test of that fix found the opposite case: an earlier version had both members, and a later one merges them with the alias.
There the alias is the obsolete value, and the upgrade changed what stored data reads as. The two cases have the same bytes, so the fix was undone.

**Open.** A fix needs the stored value to say which name was written last, or the version with the alias to write both names. A rename with `@JsonProperty` has neither case.

**Tests.** `DeploymentTest.readsWhatARollbackHasWrittenUnderAnAlias` is expected to fail.
