# The oracle rejected two correct stops

**Found by** the simulator's random runs, which are model-written. The product was right both times.

**Symptom.** A run failed with `JUSTIFIED`: once the engine reported `NOT_REPRODUCIBLE` where the oracle had `CAUSE_CHANGED`, and once it stopped a request that no pass of the oracle stopped.

**Cause.** A consequence of a repeated emit may stop, and the engine's report decides. The oracle took `NOT_REPRODUCIBLE` for such a report, also where it concerned only one callee, whose version was missing.
And it noticed that a crash had lost a callee's only record if the handler had an operation, but not if it only read `now()`, which also gives a step a timestamp and a record.

**Fix.** The report decides only if it says `CAUSE_CHANGED`, or names a cause that holds for the whole request. Otherwise the consequence runs, and the pass must stop it for the reported cause.
A callee without a record is not reproduced if it reads the time.

**Cost.** None in the product.

**Tests.** `CauseTest.consequenceOfARepeatedEmitStopsForItsUnreproducedCallee` and `ReplayScheduleTest.requestStopsIfACrashLosesTheRecordOfACalleeThatOnlyReadsTheTime`.
