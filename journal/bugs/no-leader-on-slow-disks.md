# A log group elected no leader while each fsync took 200 ms

- **Found by** the model-written `LineageTest`. Once, on a machine with a load above 100, its new group had no leader for 30 s.
  The log shows leaders that stepped down before their first append. Delayed fsyncs reproduce that; the fsyncs of the failed run were not timed.
- **Causes.**
  1. The leader and then each follower store a new term's id before the first heartbeat, which is four fsyncs in turn. Meanwhile the followers timed out, and the leader stepped down for lack of replies.
  2. Ratis keeps the first election timeout until a candidate's role changes. So the preferred replica waited only 100-200 ms for votes, in every round.
- **Fix.** A follower reports progress while it stores the lineage. `PreVoteDelay` refuses pre-votes meanwhile, its own included. After a vote, it also refuses those of other candidates
  for four times the vote's duration, for at most 2 s, and only until the first heartbeat. The preferred replica's first timeout is 100-520 ms.
- **Failed attempts.** With only one cause fixed, 0 of 4 groups elected a leader at 220 ms. When voters only withheld their own pre-votes, two replicas deposed each other in turn in 2 of 28 groups.
- **Cost.** A group's first election starts 160 ms later on average. A leader's failure before its first heartbeat can cost up to 2 s more on slow disks. Each connection of a leader starts one more short-lived thread.
- **Later fix.** A vote had to arrive within the election timeout of 420-520 ms. `ElectionTimeout` now [extends that](../health.md#elections-on-slow-disks) by the measured duration of a vote. The table below predates it.
- **Left open.** A vote had to arrive within 2 s, until [a third fix](slow-votes-elect-nobody.md).
- **Tests.** `ElectionTimeoutTest`, `SlowLineageUpdateTest`, `PreVoteDelayTest`. The first timeout has none.

New groups in one JVM that had a leader within 30 s, with a delay in every `fsync` and `fdatasync`:

| delay | before | after |
|---|---|---|
| 220 ms | 0 of 4 | 24 of 24 |
| 350 ms | 0 of 4 | 11 of 12 |
| 50-500 ms, random | 2 of 4 | 12 of 12 |
| 600 ms | not run | 0 of 12 |
