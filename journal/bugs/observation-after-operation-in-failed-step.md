# An observation after an operation, in a failed step, counted as a get

- **Found by** a model-written test on real processes: one forged `add` undid 10 orders whose callee had applied `max` to the counter, added to it, and then failed.
- **Cause.** A failed step keeps only reads of the state before it. Any `add`, `at_least` or `get` after its own operation became a `get` of that state.
- **Fix.** The step records an `Op.DerivedRead`: its discarded updates of the field, and what it read of their results. If the clean value differs, the tracer has the shard
  apply those updates to it. The request joins if an update fails or a read differs.
- **Rejected.** Dropping the `add` would miss a forgery without which it does not apply.
- **Cost.** The record has the operations' arguments, and the result of a `get`. Such a trace needs the shard and the operation, and one round trip for up to 64 steps.
  A model-written test measured, in single runs on busy cores:

  | case | before | after |
  |---|---|---|
  | 700 failed append-and-get steps on a 1 MB value | 4.1 s | 30.3 s |
  | about 5,000 members that also write the field, under live traffic | 2.1 s | 14.6 s |

- **The fix first weakened the oracle.** The exported history lacked the updates, so the oracle accepted a repair that kept a request whose derived read would differ. Both export formats now
  have the updates and reads. The oracle evaluates them with its own code, and rejects a wrongly kept request and, [within its bounds](../../docs/simulator.md#the-oracle), a wrongly undone one.
  The simulator's `TaintBounds` evaluates them too.
- **Unchanged.** Containments, reports and resubmissions treat it as a `get`. Older records have a `get`.
- **Related.** A failed step's `get_all` had [the same fault](get-all-in-failed-step-ignores-own-writes.md).
- **Test.** `DerivedReadTest`, the oracle's `DerivedReadRulesTest`, and the tests of derived reads in `LargeValueEvaluationTest`.
