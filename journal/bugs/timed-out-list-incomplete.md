# The list `timed-out` was incomplete without a flag

- **Found by** a model, from reading.
- **Symptom:** A shard records at most 1,000 ids per repair, and the list did not say so.
- **Cause:** `HoldStatistics` drops further ids, and the record has no count.
- **Fix:** A record with 1,000 ids makes the list incomplete, with the name of the shard. That also covers stored records.
- **Cost:** A list with exactly 1,000 ids of one shard is flagged too.
- **Test:** `ReportLimitsTest.flagsTheTimedOutListOfAShardThatHasReachedItsBound`.
- **After a crash or a move** the ids were lost too, since they were only in memory until the shard finished the repair. Each is now a record of its own (`CommandTimedOut`), without a bound. The error does not wait for that record, because a long fence often means that the log is unavailable. So a crash since the selector's end also flags the list, even one long after the repair. Tests: `CutoverTest.commandThatTheFenceHoldsTooLongIsListedAfterACrash`, `ReportLimitsTest.namesACrashedShardOnWhichNoMemberHasWritten`.
