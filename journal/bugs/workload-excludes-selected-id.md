# The simulator's workload selected and excluded one id

Found by a random run: `bin/simulate --scale growing --replay 52259` reported that a repair omitted a resubmitted request which its selector matched.

**Cause.** The workload drew selected and excluded commands separately, and a repetition with an idempotency key has the id of its first attempt. The
original's id was therefore in both lists, which the admin API never produces. The product followed the exclusion, and the oracle the selection.

**Fix.** The workload omits selected ids from its exclusions, and draws the same random numbers as before. The product is unchanged.
