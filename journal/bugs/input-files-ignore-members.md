# A cluster file and a file of ids were read only in part

**Found by** a model-written test on real processes.

**Symptom.** Of a repeated `retention_seconds`, the last one counted, so a forgery expired. In a JSON export whose envelope had a `traceId`, the rows were ignored.

**Cause.** The parser accepted repeated members, and an object with an id of its own counted as a row.

**Fix.** Both are refused, with the member and the line. An object may have rows only if they repeat its own ids, as the spans of a trace do.

**Tests.** `ClusterFileTest.refusesARepeatedSetting`, and `IdsFileTest.namesWhyAFileCannotBeUsed`.
