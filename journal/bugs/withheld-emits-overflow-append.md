# A step's withheld emits could exceed the limit of an append

**Found by** a model's review of `new-run-needs-all-shards.md`.

**Symptom.** By reading: a step of a new run or a resubmission with very many emits fits in `max_step_bytes`, but its append exceeds the 40 MiB that a log group accepts.

**Cause.** A withheld emit also has a pairing, and a record with its key. The step's size did not count them.

**Fix.** They count (`StepSink.getWithholdingBytes`), so such a step fails with `max_step_bytes`.

**Cost.** A step that was near the limit in its first run can fail in a later one.

**Test.** `IdempotencyKeyTest.withheldEmitsCountAgainstTheSizeOfTheStep`.
