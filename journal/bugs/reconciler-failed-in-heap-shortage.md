# A short shortage of memory made a reconciler fail

**Found by** a random run of the simulator.

**Symptom.** Three `OutOfMemoryError`s within 0.3 s put a booking on the worklist as `reconciliation_failed`.

**Cause.** Such a step counted like a timeout, and was repeated after 100 ms.

**Fix.** It gets six attempts, as a child request does, with backoff.

**Cost.** A reconciler that always runs out of memory holds its key for 13 s.

**Test.** `ReconcilerTest.reconcilerOutlastsAShortageOfMemory`.
