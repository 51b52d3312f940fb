# The keys `abc` and `"abc"` are two commands (open)

This file is model-written.

**Symptom.** A client that sends an `Idempotency-Key` once as a token and once as a quoted string runs its command twice.

**Not fixed.** Shards store a digest of the key as it was sent, for 24 hours. Removing the quotes would run a command twice for each client that always quotes, and retries across the upgrade.
That is more likely than a client that changes its form between two attempts. A fix must look up both digests for one release.

**Test.** `IdempotencyKeyTest.quotedKeyEqualsTheUnquotedOne` is expected to fail.

**Fixed with it.** A call with a missing or repeated `Host` gets 400, which `IngressTest` tests.
