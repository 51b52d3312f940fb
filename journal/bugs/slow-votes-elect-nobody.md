# No leader was elected while a vote took 2 s

- **Found by** a model-run tester who read the limits that [an earlier fix](no-leader-on-slow-disks.md) had left.
- **Causes.** Four constants each ended such an election: the election timeout's bound of 2 s, the read timeout of a vote's reply, the bound of the pre-vote delay, and the 3 s after which an idle candidate restarted its replica.
- **Fix.** A voter reports progress while it fsyncs, so a slow peer differs from a paused one. The timeout is twice the measured vote, and the pre-vote delay follows it.
  A candidate counts as stalled only if Ratis's election thread has ended, which is the failure that the check is for.
- **A flat, higher bound was rejected.** One stall of a disk for a minute would then delay the next election for as long. So one stall gives at most 4 s, and only a vote that starts after an extension may double it, up to 64 s.
  A vote that ends once a leader is known extends nothing.
- **Cost.** After one stall of a vote, a failed election is repeated after up to 4 s instead of 2 s. Each vote starts a thread.
- **Left.** A shard's lease is at most 3 s, so a group whose commits take that long has a leader, but serves little.
- **Tests.** `FaultyDisksTest.votesOfOverThreeSecondsElectALeader`, on real replicas, and `ElectionTimeoutTest`. Its row for a vote of 9 s now expects 4,000 ms instead of the old bound.
