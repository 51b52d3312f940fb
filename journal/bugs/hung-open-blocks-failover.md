# A disk that hung while a store was opened blocked a failover

- **Found by** a model-written test of the fixes for data loss.
- **Symptom:** The process stayed ready, and stayed the shard's target. After the owner's crash the keys got 503, although a healthy process was idle.
- **Cause:** Only the tasks of an open store had a timeout, and only an opening that threw was reported.
- **Fix:** An opening or a deletion that has run for 45 s is reported as a failing store.
- **Cost:** A process whose healthy store takes longer to open is not ready until it is open.
- **Test:** `AssignmentTest.passesOverAProcessThatHangsWhileItOpensAStore`.
