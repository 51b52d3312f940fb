# `exposed` can list a query that got no response (open)

- **Found by** the model-written report `journal`.
- **Symptom:** A query's read is recorded, and its shard crashes before the response. No record discards the attempt.
- **Cause:** A record says that a query has read a value, not that it has responded.
- **Fix:** No exact one exists. A response and a record cannot be atomic, so a crash between them gives either a query too many or one too few. Too many is the safe error.
- **Test:** `QueryRecordsTest.attemptWhoseShardCrashesBeforeItRespondsIsDiscarded`, expected to fail.
