# Keyed commands with large outputs exhaust the owner's heap

**Found by** a model-written test of the fixes. **Open.**

**Symptom.** With a heap of 256 MiB, 150 clients repeat commands with an `Idempotency-Key` and a response of 3.6 MB. The owner exits with `OutOfMemoryError`. Without the key, they get successes, 429 and 500.

**Cause.** A resumable call records its output. Those records count only against the backlogs for the log and the store, whose limits of 48 MiB do not scale with the heap.
Each repetition also reads its own copy of the output (`Resumption.resume`), outside `CallMemory`.

**Test.** `RecordedOutputMemoryTest`, an expected failure, shows the copies of the repetitions.
