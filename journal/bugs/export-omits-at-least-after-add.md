# The JSON export omitted a failed step's `at_least` after an add

- **Found by** a model-written test, without faults. The repair and the data were correct.
- **Symptom.** Ada sets 1, and the attacker sets 2. Bob's step runs `add(-2)`, `atLeast(0)`, `apply(max, 50)` and `get`, and fails. The repair rightly undoes it, since its `atLeast` differs.
  `GET /v1/history` had the add with `"checks": []`, and no `at_least`, so `Oracle.readHistory` led to a violation of `JUSTIFIED`.
- **Cause.** `Observations` turns an `at_least` after an add, and before the first operation, into an implicit bound, and `HistoryJson` omitted implicit bounds. That also affected a failed step without an operation.
- **Fix.** The export has those bounds in `implicit_ops`, also for older records, and the oracle reads them. A derived read has the `at_least` among the `checks` of its add.
- **Rejected.** In `ops`, the bounds would break a client that compares that list with the handler's ops.
- **Cost.** A few bytes for each such `at_least` in a derived read.
- **Tests.** `DerivedReadTest.recordsAnAtLeastAsACheckOfALeadingAdd`, `HistoryJsonTest.exportsImplicitBoundsSeparatelyFromTheHandlersOps` and `DerivedReadRulesTest.decidesImplicitBoundsOfJsonExport`.
