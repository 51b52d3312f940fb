# An abandoned admin call runs later

**Found by** a model-written test of the clients.

**Symptom.** A lift timed out on a paused log node, and succeeded on the next one. The operator contained the principal again. When the node continued, it ran the first
attempt, which released a forged payout. Every call that changes something could do the same.

**Cause.** The request waited in the paused node's socket, and nothing in it told its age.

**Fix.** Both checks are in `StaleCalls`, where every audited command is proposed.

- A node neither forwards nor proposes a change whose client has closed its connection. This covers any HTTP client, and a node's own abandoned forwards.
- A close can be late or lost. So `AdminClient` reads the audit log's newest sequence first, and sends it along. The coordinator refuses the call with 412 if it has accepted
  a change since. A client that still waits reads the sequence again, and repeats the call.

An idempotency key was rejected: it needs stored state, and does not stop an attempt whose repetition was refused or never made.

**Cost.** One more round trip per change. A client that half-closes its connection after the request gets 503. No stored format changed. Accepting a loss must work without
the audit log, so it has only the first check, as does the creation of a repair, which has an idempotency key.

**Tests.** `StaleCallTest`, `AdminClientTest.repeatsAChangeWithTheNewSequenceAfter412`.
