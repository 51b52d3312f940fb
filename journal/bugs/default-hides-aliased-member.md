# A rolled-back version's default replaced the value under a `@JsonAlias`

**Found by** a model-run tester, on real processes. [The fix for aliases](alias-reverts-write.md) had widened it from aliases that sort last to all.

**Symptom.** The later version had renamed `accountState` to `status`, and stored `suspended`. During a rollback, a step changed only `note`. The later version then read `active`, the default of the earlier version's constructor.

**Cause.** The writer appended each member that the stored JSON lacked, also one that only the constructor had set, and a reader takes the last of two names.

**Fix.** `MemberOrder` puts such a default before the stored members. A value that a step has set follows them if the member was absent or has a default.

**Rejected.** Omitting the default: one that depends on a changed member would not read back. Moving every changed member to the end: each write during a rollback would then have other bytes than the later version's, and taint readers of equal values.

**Cost.** A change of an object with unknown members calls its record's constructor once more for each changed member. A changed member with a default moves, so that object has other bytes than the later version would write.

**What remains.** A step that sets a member to the default that it has read changes nothing, so the later version keeps its value.

**Test.** `MemberOrderTest`, which also alternates the versions' writes at random.
