# A retired service ran commands after a restart

- **Found by** the model-written report `operator`.
- **Symptom:** a client kept sending commands through a restart of the cluster. Eight got 200, and their effects ran.
- **Cause:** the retirement was checked only on arrival, when a process that had just started still had the initial layout.
- **Fix:** admission checks it again before a client's first step. By then the shard has a directive, which has the layout.
- **Test:** `AssignmentTest.retiredServiceRefusesACommandThatPrecedesTheLayout`.
