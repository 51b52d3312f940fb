# Evaluations of large values exhaust the tracer's memory and time

**Found by** a model-written test of the fixes, as two regressions of the fix in `honest-requests-undone-after-an-operation.md`.

**How it showed.** A repair of 100 truncated lists of 1 MB, each with 15 appends and reads, was cancelled for the tracer's memory budget. A repair of one busy list of 500 KB
had not finished after 60 s.

**Cause.** An evaluation's values end after 256 KiB, so each reader of a larger value cost a round trip with the whole value. The tracer kept all of a block's values.

**Fix.** After that limit, the shard returns the length and the CRC of each further value. A checksum that differs from that of the real value proves a difference. An equal one
proves nothing, so the tracer then asks for the value. The next evaluation starts from the last value that is known, also when live traffic extends a block.

That was not enough for the busy list. The shard executed each operation twice, for the trace and for staging, and again if its evaluation had few checksums. At 200 appends per second,
the repair did not finish within 60 s, and held unrelated commands for 2 s. Now an evaluation always returns its last value, and the feed starts from the last evaluated value.
On 3 cores with C1 only, the busy list was repaired in 25 s, with a longest hold of 0.5 s, and the 100 lists were planned in 11 s (one run each).

**Cost.** `Evaluation.Result` has two more components. A reader of a large value that is equal still costs a round trip, and the tracer holds two values for each field that it is folding.
A round with a new reader sends the field's whole value to its shard. Operations that were staged before their first reader arrived still run twice, but a trace that lags has a reader in each round.

**Tests.** `LargeValueEvaluationTest`. `TracerPropertyTest` compares feeds with and without evaluated values.
