# A feed consumer with an expired cursor stopped the deletion of history

**Found by** a model-written test. A consumer repeated a call that got 410. The leader kept 92 MB of expired history, and its followers none.

**Cause.** The feed used the fetch of a shard's rebuild, which pauses the group's folding for 10 s whenever it meets expired data.

**Fix.** The feed uses `History.fetchRecords`, which pauses nothing and reads no base state.

**Test.** `FetcherTest.feedWithAnExpiredCursorDoesNotPauseTheExpiry`.

**Cost.** A consumer that lags by more than the retention no longer holds the expiry back, so it gets its 410 sooner.
