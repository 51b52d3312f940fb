# A streaming list outlasted its token

**Found by** a model, from reading.

**Symptom.** A client started an export, and read it slowly. Its token was revoked, and it still got every key, with values that were written after the revocation.

**Cause.** A token was checked at the start of a call, and for a change after its body, but never while a response was sent.

**Fix.** `GuardedResponse` wraps the body of every admin call, so no list needs code of its own. Before a write, it checks the token of a reading call again if the last check is a second old.
A failure closes the connection without the last chunk. The check waits 10 s for a coordinator, since the first draft would have cut each list off at an election.
A change's response is not checked, since a token can revoke itself.

**Cost.** One call to the coordinator per second for each list with a named token. Such a list breaks off after 10 s without a coordinator.

**Test.** `AdminGateTest.endsAListWhoseTokenIsRevokedWhileItStreams`.
