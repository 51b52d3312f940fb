# A revoked token completed a change whose body it had delayed

**Found by** a model-written test on real processes.

**Symptom.** The headers of an import preceded the revocation, and its body followed: it overwrote any field. A removed root token created an operator's token in the same way.

**Cause.** Calls were authenticated at their headers. Only the path that submits a command checked again, and only named tokens.

**Fix.** One handler authenticates every call but a GET again after its body, so no endpoint can omit that. The coordinator also checks a named token in the task that proposes the audit entry.

**Cost.** A change with a named token waits for one more commit of the metadata group.

**Open.** A list that is already streaming still outlasts its token.

**Tests.** `AdminGateTest` sends each change of `openapi.yaml` to each node, with both kinds of token.
