# A failed step within the limits stopped its shard

- **Found by** two model-written tests of the fixes for [`get_all`](get-all-in-failed-step-ignores-own-writes.md) and [the export](export-omits-at-least-after-add.md), on real processes.
- **Symptom.** A step added to 22,000 fields with names of 1,000 bytes, called `get_all`, and failed. Every later command of the shard got 503. As many `at_least`s after an add did the same.
- **Cause.** Those fixes record a field's name twice, and `max_step_bytes` counts it once. The log dropped the append of 45 MB, and the shard kept sending it.
- **Fix.** A failed step's observations are measured. Above 32 MiB, the record has one `get_all` instead. Below, they count against the room for the record's details.
- **Cost.** The observations are encoded twice. A repair undoes such a large step if any field of its key was dirty.
- **Test.** `StepLimitsTest.failedStepWhoseObservationsExceedARecordObservesTheKey`.
