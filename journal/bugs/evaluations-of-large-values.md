# Evaluations of large values exhaust the tracer's memory and time

**Found by** a model-written test of the fixes, as two regressions of the fix in `honest-requests-undone-after-an-operation.md`.

**How it showed.** A repair of 100 truncated lists of 1 MB, each with 15 appends and reads, was cancelled for the tracer's memory budget. A repair of one busy list of 500 KB
had not finished after 60 s.

**Cause.** An evaluation's values end after 256 KiB, so each reader of a larger value cost a round trip with the whole value. The tracer kept all of a block's values.

**Fix.** After that limit, the shard returns the length and the CRC of each further value. A checksum that differs from that of the real value proves a difference. An equal one
proves nothing, so the tracer then asks for the value. The next evaluation starts from the last value that is known, also when live traffic extends a block.

**Cost.** `Evaluation.Result` has two more components. A reader of a large value that is equal still costs a round trip, and the tracer holds one value for each field that it is folding.

**Still open.** The shard executes each operation twice, for the trace and for staging. The first repair now succeeds, with a plan of 12 s. The second, at up to 200 appends per second, finished in one run
with the optimizing compiler, but not within 60 s in two runs with C1 only on a busy machine, where unrelated commands waited up to 2 s. Not evaluating large values would
end that, but would undo their honest readers again, which is worse.

**Test.** `LargeValueEvaluationTest`, whose `executesEachSurvivingOperationOnce` is expected to fail.
