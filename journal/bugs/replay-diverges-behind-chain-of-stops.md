# A replay never ended behind a chain of stops, and did not say so

**Found by** a model-run tester, on real processes.

**Symptom.** Each request of a handler that is not resubmittable stored an entry, and later read its predecessor's. The rounds took 10, 16 and 27 s and kept growing, while the status showed only `staging`.
After an aborted fence it was `blocked` on a healthy shard.

**Cause.** There were four.

- A link stops only once its predecessor is removed, so it took a pass of its own, through the coordinator.
- A throttle needed rerun calls on one key, and none applied before the second round.
- An attempt that timed out named the shards that the busy engines happened to wait for, and no later round counted as progress.
- Rounds of any length were fenced, with a timeout that doubled up to 16 s.

**Fix.** An engine that has worked alone ends further passes by itself. Throttles apply to handlers and key prefixes too, from the first round on. The status warns while the replay does not catch up.
A round over 8 s is not fenced, and a long attempt that the engines could not finish is followed by four times as long without one. [The design](../replay-convergence.md) has the numbers.

**Open.** A chain that crosses log groups still takes a pass through the coordinator per link, and ends through the throttle. `StopChainTest.chainAcrossGroupsNeedsFewDecisions` is expected to fail.

**Tests.** `StopChainTest`, `ReplayConvergenceTest.chainOfStopsAcrossGroupsIsThrottledWithoutAHotKey`, and `ConvergenceTest`.
