# Looking at a request ended log nodes

**Found by** the model-written reports `stress` and `libraries`. Three viewers opened a step that had deleted 30 MB of control characters, or a refused input of 8 MiB of nested arrays.
Log nodes with 1 GiB ended with `OutOfMemoryError`.

**Cause.** A page checked its size only between rows, and one row held a whole step, escaped sixfold, as bytes and as a tree. An input became a tree of any size.

**Fix.** `HistoryJson` bounds a detailed row by its escaped size, and says what it omits. A document with over 250,000 tokens stays text, and text that escapes would more than double is base64.

**Cost.** The values of a very large step are only in `/v1/history`, which streams.

**Test.** `LargeRowsTest`.
