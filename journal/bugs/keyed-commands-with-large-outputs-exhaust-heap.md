# Keyed commands with large outputs exhaust the owner's heap

**Found by** a model-written test of the fixes. **Only partly fixed.**

**Symptom.** With a heap of 256 MiB, 150 clients repeated commands with an `Idempotency-Key` and a response of 3.6 MB. The owner exited with `OutOfMemoryError`.

**Cause.** A resumable call records its output. Those records counted only against the backlogs for the log and the store, whose limits of 48 MiB did not scale with the heap.
In a heap dump, the log's backlog held 110 MiB: 62 in batches, 28 in their copies in appends, and 20 in the outputs of calls that waited for them.

**Partial fix.** The limit of each backlog is a sixteenth of the heap, between 16 and 48 MiB. Commands are refused at two thirds of it, as before.

**Cost.** With a heap below 768 MiB, a slow log or disk causes refusals earlier.

**Still open.** The script crashed the owner in 4 of 4 runs before, and in 2 of 5 after. A second heap dump had 45 MiB of batches despite the limit of 16 MiB, probably because the limit is checked
before a step runs, and many run at once. Another 41 MiB were callees' outputs in `Call.callOutputs`. No test shows these two. Each repetition also reads its own copy of the recorded output (`Resumption.resume`), outside `CallMemory`. That did not fill the heap here.

**Tests.** `RecordedOutputMemoryTest.logBacklogScalesWithTheHeap`, and the expected failure `concurrentRepetitionsStayWithinTheCallBudget`.
