# A process that could not open a store blocked a failover

- **Found by** a model-written test of the operator's tools.
- **Symptom:** A process with a read-only disk stayed ready, and stayed a shard's standby and then its target. The keys got 503 after the owner's crash, although another process was idle.
- **Cause:** Readiness and heartbeats covered only the stores that were open.
- **Fix:** A store that has failed to open for 3 s is reported as failing, so the process is not ready and gets no shards until it opens.
- **Test:** `AssignmentTest.passesOverAProcessThatCannotOpenAStore`.
