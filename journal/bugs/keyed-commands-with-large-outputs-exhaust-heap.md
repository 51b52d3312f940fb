# Keyed commands with large outputs exhausted the owner's heap

**Found by** a model-written test of the fixes.

**Symptom.** With a heap of 256 MiB, 150 clients repeated commands with an `Idempotency-Key` and a response of 3.6 MB. The owner exited with `OutOfMemoryError`.

**Causes**, from three heap dumps. A resumable call records its output and its callees' replies.

1. The backlogs for the log and the store had limits of 48 MiB that did not scale with the heap.
2. A reply counted against `CallMemory` only once its caller's next step ran, and that step waited for the backlog.
3. The backlog was checked only before a step, and any number of steps run at once.

**Fix.** Each backlog's limit is a sixteenth of the heap, between 16 and 48 MiB. A reply counts from its arrival: without the memory, a resumable caller is deferred, and any other gets a failure.
A resumable step that has ended waits for the backlog before it is recorded.

**Attempts that failed.** With only the first fix, the script still ended the owner in 2 of 5 runs. With the second it passed 4 of 4, but a variant with 150 keys in place of 8 failed 3 of 3.
The third first applied to every step. A model-written test of it stalled the log, and the wait timed out for children that no other attempt could continue. Such steps no longer wait.

**Cost.** With a heap below 768 MiB, a slow log or disk causes refusals earlier. A step that waits for the backlog holds its key.

**Tests.** `RecordedOutputMemoryTest`, `ChildDeferralTest`. An earlier test counted the copies of one output in the responses of repetitions. Only that test retained them: the HTTP server bounds unread responses.
