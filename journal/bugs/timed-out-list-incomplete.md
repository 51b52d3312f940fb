# The list `timed-out` was incomplete without a flag

- **Found by** a model, from reading.
- **Symptom:** A shard records at most 1,000 ids per repair, and the list did not say so.
- **Cause:** `HoldStatistics` drops further ids, and the record has no count.
- **Fix:** A record with 1,000 ids makes the list incomplete, with the name of the shard. That also covers stored records.
- **Cost:** A list with exactly 1,000 ids of one shard is flagged too.
- **Test:** `ReportLimitsTest.flagsTheTimedOutListOfAShardThatHasReachedItsBound`.
- **Open:** The ids are only in memory until the shard finishes the repair, so a crash before that loses them, without a flag. Their clients got an error. A fix needs a new record, and was not attempted. `CutoverTest.commandThatTheFenceHoldsTooLongIsListedAfterACrash` is expected to fail.
