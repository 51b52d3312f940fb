# `exposed` can list a query that got no response (open)

- **Found by** the model-written report `journal`.
- **Symptom:** A query's read is recorded, and its shard crashes before the response. No record discards the attempt.
- **Cause:** A record says that a query has read a value, not that it has responded.
- **No exact fix exists.** Take two runs that are equal up to the moment before the shard writes its response to the socket. In one it crashes just before that write, and in the other just after it. Both leave the same durable state, so any list is the same for both, yet only one client has the value. A record before the response lists a query too many in the first run, and a record after it omits one in the second. Too many is the safe error.
- **Change:** The list and its count were flagged only for a crash of a shard on which a member wrote, and only as possibly too short. The root of a query can be on any shard, so each crash since the first member is now named, with "a listed query may have got no response" (`ReportLimitsTest.namesACrashedShardOnWhichNoMemberHasWritten`).
- **Cost:** The list is flagged after more crashes, also after those that affected no query.
- **Test:** `QueryRecordsTest.attemptWhoseShardCrashesBeforeItRespondsIsDiscarded`, expected to fail.
