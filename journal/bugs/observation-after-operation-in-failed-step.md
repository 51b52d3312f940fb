# An observation after an operation, in a failed step, counted as a get

- **Found by** a model-written test on real processes: one forged `add` undid 10 orders whose callee had applied `max` to the counter, added to it, and then failed.
- **Cause.** A failed step keeps only reads of the state before it. Any `add`, `at_least` or `get` after its own operation became a `get` of that state.
- **Fix.** The step records an `Op.DerivedRead`: its discarded updates of the field, and what it read of their results. If the clean value differs, the tracer has the shard
  apply those updates to it. The request joins if an update fails or a read differs.
- **Rejected.** Dropping the `add` would miss a forgery without which it does not apply.
- **Cost.** The record has the operations' arguments, and the result of a `get`. Such a trace needs the shard and the operation, and one round trip for up to 64 steps.
  The exported history lacks the updates, so the oracle accepts both outcomes for a changed value. The simulator's `TaintBounds` evaluates them.
- **Unchanged.** Containments, reports and resubmissions treat it as a `get`. Older records have a `get`. A failed step's `get_all` observes the key before the step.
- **Test.** `DerivedReadTest`, and the tests of derived reads in `LargeValueEvaluationTest`.
