# With `@JsonAlias`, a write during a rollback was replaced by the older value

**Found by** a model-written test of the clients, on real processes.

**Symptom.** The earlier version wrote `iban`, and kept the later one's `payoutIban` as unknown. The later version then read the old account.

**Cause.** Both names went to one member, and the one that sorts last won.

**A failed fix.** The alias was made to win, since a version that knows both names writes only its own. A test of that fix found the opposite case: an earlier version had both members, and a later one merges them with the alias.
There the alias is the obsolete value, and the upgrade changed what stored data reads as. The two cases have the same bytes, so the fix was undone.

**Fix.** The two cases differ in their writer: only the rolled-back version adds a member beside one that it does not know. It now keeps the stored order of such an object, and appends what it adds.
A reader already took the last of two names, so no stored value reads differently.

**Cost.** Such an object has other bytes than the later version would write for it, until that version changes it. So a forged write of an equal value can taint its readers.

**What remains.** The rolled-back version never sees the later name's value, so it cannot clear it. A value that got both names before this fix stays ambiguous.

**Tests.** `DeploymentTest.readsWhatARollbackHasWrittenUnderAnAlias`, which now makes the write itself, and `upgradeThatMergesTwoMembersReadsTheOneThatSortsLast`.
