# A call under a backdated request id escapes a selector (open)

- **Found by** a model, from reading.
- **Symptom:** A shard runs a command whose id is 11 minutes old. A selector whose `from` is later omits that command. It takes a compromised service to send such an id.
- **Cause:** Selectors match the time in the id, which the caller supplies.
- **Fix:** Not attempted. Honest calls have old ids too: those of delayed children, and of resumed commands. Refusing old ids would fail them, so selectors would have to match the times of steps.
- **Test:** `RequestIdCheckTest.recordsNoWriteUnderAnIdFromLongBeforeTheCall`, expected to fail.
