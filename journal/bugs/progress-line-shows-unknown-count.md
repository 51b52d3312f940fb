# A repair's progress line showed an unknown count as 0

**Found by** a model's review of the callers of the Java client's `RepairStatus`.

**Symptom.** While the metadata group did not answer, the line was `Repair 1: blocked on metadata group, 0 tainted requests`.

**Cause.** The accessors return 0 for a null count.

**Fix.** The line omits an unknown count. The accessors keep their types, so that compiled applications still link, and their Javadoc says how to recognize such a count.

**Cost.** None.

**Test.** `ProgressPrinterTest.omitsUnknownRequestCount`.
