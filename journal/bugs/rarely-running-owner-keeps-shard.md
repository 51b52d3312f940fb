# An owner that ran only once a second kept its shard

- **Found by** a model-run tester, who stopped the owner for 1,000 ms and let it run for 30 ms, in turn.
- **Symptom.** The median latency stayed over 500 ms, although `/v1/health` named the owner as starved.
- **Cause.** The owner asks its standby once per tick. Both the standby's preparation and its readiness expired after 1,000 ms, so between two ticks. The lease lasted longer.
- **Fix.** The preparation lasts as long as the longest lease, and the readiness until the owner's next tick.
- **No more handovers on a saturated cluster.** The verdict is unchanged: the owner gets under a fifth of a core, and the standby passes a test for two fifths. Only owners with ticks a second apart behave differently.
- **Cost.** A standby polls at the short interval for 3.6 s after the last request, instead of 1 s.
- **Tests.** `StandbyTest.leavesAnOwnerThatRunsRarely`, and `keepsAnOwnerThatRunsRarelyIfAllAreStarved` for the other direction. With real processes, the median is 5 ms after one move.
