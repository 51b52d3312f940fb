# A plan's lists omitted a group while its engine recovered

**Found by** a model-run tester, on real processes. [Keeping a replay's progress](../replay-failover.md) had introduced it.

**Symptom.** Right after a leader change, a replay plan's `replayed` had 1,100 of 2,000 rows, with status 200 and no sign of incompleteness.

**Cause.** The run now outlasted the change, and with it the coordinator's knowledge of a complete round. The successor answered from its unfinished state. No random run reads a plan's lists during a recovery.

**Fix.** The coordinator lets readers wait for the next complete round. A successor has no closure until then, so a read that was already admitted fails as unavailable.

**Test.** `ReplayFailoverTest.planHasNoReportsWhileAnEngineRecovers`.
