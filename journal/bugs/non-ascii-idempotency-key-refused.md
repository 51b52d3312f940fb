# A non-ASCII idempotency key is refused at half its limit

**Found by** the model-written report `stress`.

**Symptom.** A key of 600 bytes of UTF-8 got 400, as if it had 1,200.

**Cause.** The header is decoded as ISO 8859-1, and that string was measured as UTF-8.

**Fix.** Such a string is measured by its length. Decoding it as UTF-8 was rejected: the digests of stored keys would change, and a repetition across an upgrade would run twice.

**Cost.** None.

**Tests.** `IdempotencyKeyTest.limitOfTheKeyCountsTheBytesOfItsHeader`.
