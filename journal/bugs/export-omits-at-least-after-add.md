# The JSON export omits a failed step's `at_least` after an add

Open. Found by a model-written test, without faults. The repair and the data are correct. By the code, the omission dates from `b51d7285`, and the rejection from `22821865`.

**Steps.** Ada sets 1, and the attacker sets 2. Bob's step runs `add(-2)`, `atLeast(0)`, `apply(max, 50)` and `get`, and fails. The repair rightly undoes it, since its `atLeast` differs.
`GET /v1/history` has the add with `"checks": []`, and no `at_least`, so `Oracle.readHistory` leads to a violation of `JUSTIFIED`. The oracle accepts the repair from binary pages.

**Cause**, from reading the code. `Observations.addOp` turns an `at_least` after an add, and before the first operation, into an implicit bound, and `HistoryJson.writeStep` omits implicit bounds. This also affects a failed step without an operation.

**No fix was attempted.** Untried suggestions: also append the check to the add's `checks`, or export the bounds that stand for a handler's `at_least`.

**Test.** `DerivedReadTest.recordsAnAtLeastAsACheckOfALeadingAdd` is expected to fail. It checks the record, not the export.
