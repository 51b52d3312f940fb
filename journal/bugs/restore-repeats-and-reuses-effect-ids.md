# After a restore, two payouts had one id, and one payout two

**Found by** a model-written test. 98 of 769 new effects had ids that the running original had used. A pending child paid again under a new id. An executed effect was reported as `cancelled`. A fast clock on the restoring machine put all ids into the future.

**Cause.** The restore assumed that the original stopped at the time of `backup restore`, by that machine's clock.

**Fix.** See [A restore is a fork](../restore-is-a-fork.md).

**Test.** `RestoreForkTest`, `ForkTest` and `IdGeneratorTest`.

**Cost.** The effects of pending requests need a decision with `backup duplicates`. A repair before the release reports more effects as `unknown`. Descendants of pending requests store up to 18 bytes more.
