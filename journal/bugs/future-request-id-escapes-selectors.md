# A call with a future request id escapes every selector

**Found by** the model-written report `clients`.

**How it showed.** With one service's certificate, a call to another service under an id 400 days ahead succeeded. No repair marked it, by principal or by id.

**Cause.** A command's time is that of its id, a selector ends at its creation, and a callee accepted any id.

**Fix.** A shard starts no command call or child request whose id is 0, negative, or more than 5 s ahead of its cluster time. The call fails as unavailable, and a child waits.

**What remains.** An id in the past cannot be told from that of a request which has waited long. It escapes a later `from`, and one before the retention cannot be repaired.

**Cost.** If two metadata clocks were ahead and are set back, the shards that created ids meanwhile cannot call others until that time has come.

**Test.** `RequestIdCheckTest`.
