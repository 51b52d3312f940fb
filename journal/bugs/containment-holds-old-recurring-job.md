# Any containment holds the effects of an old recurring job

Fixed since: `RecurringJobHoldTest` passes. The rest describes the bug as it was. **Found by** a model-written test of real processes.

**Symptom.** A job sends its own next period, and an unrelated principal is contained. On 6 shared cores, the next payout was 4.7 s late after 12,000 periods, and 20 s after 40,000.
400 jobs with 8,000 periods each executed none in 32 s. The status counts them in `held_effects`, without a warning. No effect was lost.

**Cause.** `RequestEndTracker` confirms the end of every retained ancestor, with one round trip for each. Its cache has 65,536 entries, so many jobs probably also evict each other's results.

**Attempt.** `SenderLookups` skipped up to 256 ancestors whose root call has an outcome in its group's history. The simulator's containment tests passed, and the payout after 40,000 periods came within 2.5 s of the containment, on 3 cores.
It is not kept, since its safety is not shown: no shard confirms that a skipped request takes no further step, as after a repair or a split, and an error would release a tainted effect.
A lookup also reads up to 256 times as many requests, and the cache is unchanged.

**Test.** `RecurringJobHoldTest` is expected to fail.
