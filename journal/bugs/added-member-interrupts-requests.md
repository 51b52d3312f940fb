# A deployment that extended a type left requests half done

**Found by** the model-written report `clients`. A new member in a call's input interrupted all 20 children between their debit and their credit. A new enum constant in an output failed a child, unlisted.
An embedded shard refused the repetition of a committed command as having another body.

**Cause.** A resumed call was compared with its record by bytes, and the new version wrote `"memo":null`. An embedded shard digested the input that it had encoded itself. Only an unparsable input made a child wait.

**Fix.** `DefaultMembers` removes default values before ops and calls are compared. An embedded shard digests its input without null members and primitives at their default. That knows the types, so
`null` and `0` in a `Long` stay different bodies. Digests of the unchanged bytes still match, for the records of earlier releases. An unparsable output, and an unknown constant in a stored value, defer the call.

**Failed attempt.** Only `get` deferred at first. A model-written test of the fix lost children through `getAll` and `apply`, so the decoder now reports the constant.

**Rejected.** Leaving the input out of the digest: a handler that passes `UUID.randomUUID()` would no longer be stopped.

**Cost.** A resumable call scans each input twice. `Forward` has one more member. A member that the new handler sets to another value is still a divergence.

**Tests.** `ResumptionTest.handlerResumesAfterADeploymentHasAddedMembersWithDefaultValues`, `ResumedRequestsTest.embeddedShardRepeatsACommandWhoseInputHasGainedMembers`, `DeploymentTest`.
