# An older version of a service dropped a new member

**Found by** the model-written report `journal`; the manual had it as a caveat. In a rolling deployment, the older code read a value with a member that its type lacks,
and wrote it back without it.

**Cause.** The mapping ignores unknown members, and a write encoded only the object.

**Fix.** `UnknownMembers` copies them from the value that the call has read, or that an operation got. A blind `set` stays blind, since it must not depend on the old value.
A member is unknown if the stored JSON has it, its re-encoding does not, and adding it does not change what this version reads.

**Rejected.** Refusing every such write: no value says whether its writer was newer or older, so a service that removes a member could never write again. Jackson's handler for unknown
properties: `ignoreUnknown` bypasses it, and it has no path for buffered members.

**Failed attempt.** The first version also kept members in a call that `346f68fe` had started, whose record lacked them. A model-written test of the fix found those children interrupted after the upgrade.

The first version also gave a changed list element the members of the element at its index. The same test then saw one payee get another's IBAN. A list element has no identity, so that write is
now refused, or deferred, unless `@JsonIgnoreProperties` names the member. A second test of the fix added elements that differ only in unknown members, and types with `ignoreUnknown`.

A repair still dropped the members when it ran such an operation again, because an acknowledged operation cannot be refused. It can wait, though: the repair is now `blocked` and names the
members, as for a removed operation. So is one whose operation meets an unknown enum constant or subtype, which used to undo the field's readers or cancel the repair.

**What remains.** An object that replaces another at the same path gets the member too, as a row keeps a column. A value that travels through another call or field loses it.
A move to another field has been fixed since. `DeploymentTest.losesNoUnknownMemberOfAValueThatMovesToACallee` is expected to fail.

**Cost.** One more decoding and encoding per operation on a JSON value, and per `set` after a read. It was not measured by itself.

**Tests.** `UnknownMembersTest`, `DeploymentTest.keepsAnUnknownMemberOfAValueThatTheCallHasRead`, `DeploymentTest.keepsAnUnknownMemberInAnOperation`.
`DeploymentTest.repairWaitsWithAnOperationThatWouldDropAMemberOfAListElement`, `DeploymentTest.repairWaitsWithAnOperationOnAnUnknownEnumConstant`.
