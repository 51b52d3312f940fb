# A bulk update during a containment blocked the log leader's background pool

**Found by** a model-written test on real processes. The fix of [another bug](dependency-check-disagrees-with-trace.md) had caused it.

**Symptom.** A request overwrote 50,000 numbers that one step had set, and ran for 8 s. Two minutes after its end, no unrelated effect had run, a repair was blocked, and a restarted service served nothing.

**Cause.** `DependentSearch` scanned and decoded the previous step once per field, and likewise each later one. It had no deadline, and the lookups of two shards took both threads of the pool.

**Fix.** `FieldAccessReader` decodes a large step once per search, and indexes it by field. A search ends after 3 s, when its shard has abandoned it. A group's searches use at most half of the pool.

**Cost.** A search caches about 262,144 accesses at most, without values. Lookups may wait for each other, within the same 3 s. Neither was measured.

**Tests.** `DependentSearchTest.readsALargeStepOnceForAllOfItsFields`, which read 6,498,002 operations before the fix and now allows 20,000, and `stopsAtTheDeadlineWithAnIncompleteResult`. `DependentLookupsTest` checks the share of the pool.
