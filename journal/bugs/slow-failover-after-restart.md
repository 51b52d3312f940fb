# A log leader's failure cost over 2 s just after a follower's start

The model-written report `journal` noted that `RaftReplicaTest` asserted only a median. A measurement of the distribution then showed the cause.

**Symptom.** A leader failed within 2.5 s of a follower's start, and only that follower had the last entry, or both had just started. The group had no leader for up to 2.9 s.

**Cause.** To let the preferred replica win the first election, the others had a first timeout of 2.5 s. Ratis sleeps through all of it, even once it has a leader.

**Fix.** They have the ordinary timeout. `FirstElectionDelay` withholds their vote requests for 2.5 s, or until a leader's first request.

| ms from the failure to the next commit, on 3 shared cores | count | median | maximum |
|---|---|---|---|
| one JVM with 8 groups, leader isolated; before | 320 | 880 | 2,872 |
| the same, with other background load; after | 320 | 695 | 1,394 |
| real processes, leader killed; before | 30 | 777 | 1,124 |
| the same; after | 30 | 768 | 1,098 |

The real processes did not show the bug, even with both followers restarted in turn. Detection alone takes up to 1,040 ms, so a split vote or a starved process still exceeds 1.1 s:
in the one JVM, 44 failovers did before the fix, and 34 after it.

The fix was first withheld, because a replica with an empty disk did not catch up in one run. That was [another bug](newer-checkpoint-blocks-catch-up.md).

**Cost.** While it waits, a replica without a leader is briefly a candidate once per timeout. A candidate's first wait for votes is an ordinary timeout too, not 2.5 s.

**Test.** `RaftReplicaTest.restartedFollowerDetectsALeaderFailureAsSoonAsOthers`. It and `leaderFailureCostsAboutOneSecond` bound each failover's detection and election rounds.
In 855 of their failovers, four at a time on 3 cores that also ran builds, detection took at most 1,020 ms of the allowed 1,560 ms, and an election at most 2 of 8 rounds.

**A false failure of the test.** It once reached its 1,560 ms on a machine with a load above 100. It counted time in sleeps, which starved cores prolong far less than the thread starts of a pre-vote.
In one run on starved cores, 6 of 22 failovers exceeded the limit, with up to 2,950 ms, although those followers had timed out within 1,010 ms. Counted in polls that also wait for a new thread, none took over 890 ms.
A test with such polls was tried and undone: on a busy core its limit lasted 3.3 s, longer than the delay that it must detect. So the test can still fail on starved cores. Three later runs with busy processes did not reproduce the failure: the old test passed 187 times, and the new one 178 times.
With the 2.5 s timeout restored, or with a `FirstElectionDelay` that no leader cancels, each failed 53 of 53 times.
