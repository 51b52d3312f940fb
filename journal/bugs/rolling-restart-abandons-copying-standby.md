# A rolling restart failed requests if a process was down for over 15 s

- **Found by** a model-run tester, with a shard that took 40 s to copy.
- **Symptom.** The first process was ready while the next one's shard had no current standby. The next one stopped without a successor, and about 200 requests got 503.
- **Cause.** The coordinator had replaced the absent standby with a process without a copy. Readiness checked only the home shard. The handover asked only the successor that was copying, and gave up after 10 s.
  The returned process had a nearly current copy, and deleted it as unassigned.
- **Fix.**
  - A new process is ready only once each shard that its peers own has a current standby (`StartupCheck`). [The design](../standby-readiness.md) has the options.
  - The coordinator prefers a current copy to a standby that still copies, and a spare copy stays until the assigned standby is current.
  - A stopping owner asks every copy, and waits for up to 45 s (`Successors`). It takes back a successor that was silent for a moment, and its timeouts count ticks, so that its own pauses expire nothing.
- **Cost.** A restarted process is ready up to about a second later, and with an empty disk only once its copies are complete. A stop beside a successor that lags takes up to 45 s instead of 10 s. There is one new message.
- **Other failures at SIGTERM.** The simulator found [one](stop-ends-before-callers-know-successor.md). In 30 graceful restarts of real services and log nodes, none of 29,700 requests failed.
  They included calls back into a service, keyed commands, sends and overlapping sleeps of 3 s.
- **Tests.** `StandbyTest.failsNoCommandInARollingRestartWithSlowCopies`, `stopWaitsForASuccessorThatCopies`, and `RandomAvailabilityTest`.
