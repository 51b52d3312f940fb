# A log outage hid a running request from a containment

**Found by** a model's reading of the code, and confirmed by a model-written test on real processes.

**Symptom.** Two nodes of a log group were paused for 4 s. An effect in another group was then executed, although it depended on a request that ran in the paused group and later read a forged value.

**Cause.** A shard cannot list its running requests while its log is down, so the poll left it out after 2 s. The trace waited for the log, and the check then used that incomplete poll.

**Fix.** The verdict shows that all groups are back, so a check whose poll has timed out polls and traces again. The first poll waits 250 ms, and later ones 2 s.
A shard counts as down if it has missed two in a row and the second verdict took at most 1 s, or after four polls.

**Failed attempt.** With 2 s for the first poll too, a stopped shard delayed effects beyond the limit of `HeldWorkTest.stoppedShardDelaysOnlyTheFirstCheck`.

**Cost.** A shard that does not respond within 250 ms costs that time and one more trace. If traces are slow too, a check can wait 2 s three times.

**Test.** `DependencyCheckTest.effectWaitsForARunningRequestWhoseLogGroupIsUnreachable`.
