# One failed replica of log group 0 disabled the coordinator's API

- **Found by** a model-written test of the fixes. The fix that refuses calls while group 0 is stopped or unchecked had caused it.
- **Symptom:** the coordinator's node restarted with an unreadable replica of group 0. Commands worked, but `contain` got 503 "the shards have yet to check log group 0" without end.
- **Cause:** only the node's own replica could tell the coordinator that group 0 had a leader.
- **Fix:** the lineage checks of group 0's leader count too. A stopped group sends none, so a coordinator whose own replica has never joined serves only while they arrive.
- **Rejected:** refusing the preferred leader's transfer. That node can also win an election.
- **Cost:** such a coordinator responds with 503 while group 0 has no leader.
- **Tests:** `LossMonitorTest`, `LossTest.coordinatorKnowsWhetherAGroupRuns`.
