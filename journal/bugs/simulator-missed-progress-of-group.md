# The simulator's check of `blocked` missed a log group's progress

- **Found by** a sweep of the simulator: seed 72572 on `7fe589b1` showed `applying` from 4.5 s to 15.0 s.
- **Cause.** The replay shows that the product kept the promise. The group's leader crashed before it learned of the commit, and its successor logged it at 5.13 s. The shard opened its stream,
  and the tracer worked for its feed at 10.10 s. The shard crashed, and the next poll after 15.10 s showed `blocked` on it. No gap exceeded 5 s, but the check allows for only one event that it does not see.
- **Fix.** The check also sees when a group first reports the commit of the repair that shows as `applying`. That happens once per group and repair, so it cannot hide a loop. The limit is unchanged.
- **Test.** `ProgressCheckTest`: the check accepts 9 s without progress after such a report, and reports 11.5 s. The seed passed on `7fe589b1` with the first form of the fix, which counted the report of any epoch.
