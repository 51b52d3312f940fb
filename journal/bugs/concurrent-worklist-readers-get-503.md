# Concurrent readers of a large worklist got 503 during a resubmission

**Found by** a model-written test on real processes. It was a regression of [an earlier fix](abandoned-call-leaves-old-worklist.md).

**Symptom.** Two clients polled a worklist that took over 400 ms to compute. They got only 202, and 503 with `ClosedChannelException`.

**Cause.** Each caller toggled the flag that makes a computation the retry. So the second caller discarded the result, and closed the file, that the first was about to read.

**Fix.** The flag is set when a computation starts. A caller holds a lease, and the files and memory of a discarded result are released with the last one.

**Cost.** A slow reader keeps its worklist's memory, which counts towards the budget, while the next is computed.

**Not covered.** The result of an abandoned retry still goes to the next caller, flagged as incomplete. Without that, a client that polls rarely could starve.

**Tests.** `VersionedSectionTest.allWaitingCallersGetTheSecondOutdatedResult` and `discardedFileStaysOpenUntilItsReaderFinishes`.
