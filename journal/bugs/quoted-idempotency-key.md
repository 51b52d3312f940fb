# The keys `abc` and `"abc"` were two commands

This file is model-written.

**Symptom.** A client that sent an `Idempotency-Key` once as a token and once as a quoted string ran its command twice.

**Cause.** Shards store a digest of the key as it was sent, for 24 hours. Removing the quotes would have run a command twice for each client that always quotes, and retries across the upgrade.

**Fix.** The stored digest is unchanged. An attempt locks the digests of both spellings, looks up its own and then the other, and continues under the one that has a record.
So a key that an earlier release has run in both spellings keeps both responses.

**Cost.** A second SHA-256 for each keyed command, and a second prefix scan of the store for a new key.

**Tests.** `IdempotencyKeyTest`. `IngressTest` checks that a missing or repeated `Host` gets 400.
