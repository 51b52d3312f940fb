# On slow disks, the stop of a log leader fails requests (open)

- **Found by** a model-run tester, with fsyncs of 500 ms on all log nodes.
- **Symptom.** Two of five graceful stops each failed about 100 requests with 503. No write was lost. The tester also saw `/v1/status` time out on such disks, which was not examined.
- **Cause.** The transfer before a stop needs a follower that lags by at most 250 ms, and commits within 100 ms, so none starts. The election that follows takes two rounds and 5 to 6 s, and calls wait for only 5 s.
- **Attempts**, both in `e4dbb57d`, "Try to transfer leadership on slow disks before a stop", which `5af2b1d3` reverts. Each had five stops, on a loaded machine.

  | attempt | time without a leader | stops with failures |
  |---|---|---|
  | none | 5.0 to 6.0 s | 0 and 2, in two runs |
  | Wait 3 s for a successor, and leave it the entries in flight. | 5.6 and 5.7 s in the two that were read | 2 |
  | Also set the successor's election timeout from its last fsync. | 4.7 s if it wins the first round, else 5.5 to 6.8 s | 2 |

- **Why they fail.** The candidate's term, the votes and the lineage are fsynced in turn, so even one round uses almost all of the 5 s. The third replica probably causes the second round, since its own timeout is not extended.
- **Not tried.** Fewer fsyncs in an election, or calls that wait longer while commits are slow.
- **Test.** `StandbyTest.failsNoCommandInAChangeOfLeaderOnSlowDisks` is an expected failure. It imposes the measured outage, so it shows only the calls' side.
