# A named token is refused on documented calls

**Found by** the model-written report `leads`.

**Symptom.** An operator got 403 on `/v1/history?group=0`, `/offsets` and `/page`, and 503 instead of 409 for accepting a loss of another group.

**Cause.** Every call with `group` counted as internal. A node that is not the coordinator never checked the token of a forwarded call.

**Fix.** `AccessControl` knows the public calls on one group, and asks the coordinator for their tokens.

**Cost.** One more call to the coordinator for such a forwarded call.

**Tests.** `AuditedCallsTest`.
