# A stalled election was noticed only after two minutes

**Found by** a CI run. `FaultyDisksTest.candidatesThatFailToStoreTheirVotesStillElectALeader` had no leader after 30 s. Its log shows both candidates failing to store their votes in the same millisecond.

**Cause.** The detector counted 60 checks of the supervisor, meant as 3 s. A replica without a leader also queries its peers in each check, and waits 2 s for a paused one. The test met that only when
both elections ended together.

**Fix.** It sums the time between checks, up to 1 s each, so a pause of the process still counts little. No cost is known.

**Test.** `ElectionStallDetectorTest`. The test that failed is unchanged.
