# A restore held the effects of a consequence long after the release

**Found by** a model-written test. The backup had a message that was due after the release. Its consumer's payout waited in `backup duplicates`.

**Cause.** The original's earliest start was the time of the cause's id, since the token had no delay. The restored cluster's own effects counted too.

**Fix.** A cause has the delay of its emit, and counts only if the backup has its effect. A token of an earlier release has no delay, so it errs towards a hold.

**Test.** `ForkTest.consequenceHasADuplicateOnlyIfTheOriginalCouldSendItsMessage`.

**Cost.** A flagged section of a few bytes in the token and the consequence's record, only for a delayed effect.
