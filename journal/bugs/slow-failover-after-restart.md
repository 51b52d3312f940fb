# A log leader's failure can cost over 2 s just after a follower's start (open)

The model-written report `journal` noted that `RaftReplicaTest` asserts only a median. A measurement of the distribution then showed this.

**Symptom.** A leader fails within 2.5 s of a follower's start, and only that follower has the last entry, or both have just started. The group then has no leader for 2 to 3 s.

**Cause.** To let the preferred replica win the first election, the others have a first timeout of 2.5 s. Ratis sleeps through all of it, even once it has a leader.

**Attempt, not kept.** The others got the ordinary timeout, and withheld their vote requests for 2.5 s, or until a leader's first request.

| ms from the failure to the next commit, on 3 shared cores | count | median | maximum |
|---|---|---|---|
| one JVM with 8 groups, leader isolated | 320 | 880 | 2,872 |
| the same, with the attempt and other background load | 320 | 695 | 1,394 |
| real processes of the previous release, leader killed | 30 | 777 | 1,124 |
| real processes, with the attempt | 30 | 768 | 1,098 |

The real processes did not show the bug, even with both followers restarted in turn. Detection alone takes up to 1,040 ms, so a split vote or a starved process also exceeds 1.1 s:
in the one JVM, 44 failovers did, and 34 with the attempt.

The attempt ran with a `TlsClusterTest` that needs no retry, because two replicas purge their logs before the third loses its disk. Two of five runs failed, and neither change was kept:

- The replica with the empty disk installed the checkpoint, and was not ready after 180 s. The cause is unknown, and may be unrelated to the attempt. 30 such replacements in one JVM succeeded.
- With two clusters starting on 3 cores, leaders kept changing, and a node was not ready after a shortened limit of 50 s. The first timeout also bounds a candidate's first wait for votes, so the attempt may have made that worse.

**Test.** None yet. A bound on the detection time shows the bug on a quiet machine, but can pass on a busy one, so it is no reliable expected failure.
