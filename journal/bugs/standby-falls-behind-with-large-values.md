# The standby fell behind with large values

- **Found by** the model-written report `stress`: with values of 100 KB, a killed owner was not replaced within 60 s.
- **Cause.** Each page of a fetch copied and decompressed all earlier records of its range of 1,024 positions, only to skip them.
- **Fix.** `Fetcher` finds the page's first record by a binary search over frame headers.
- **Cost.** None.
- **Test.** `FetcherTest` bounds what one page allocates.
