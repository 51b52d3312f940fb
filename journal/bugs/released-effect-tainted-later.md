# A containment released an effect that was tainted later

**Found by** the model-written reports `leads` and `growth`.

**Symptom.** An effect was executed during a containment, and the repair then listed it as irreversible.

**Causes and fixes.**

- A callee outlived a caller in another log group, whose failure was ignored. Only the root's group was searched for such a failure. Now each reply says
  whether its subtree may have an orphan, and the root's step records that.
- The shards of a retired service were not asked whether their children had ended. Now they are, so a retired service must have its one process.

**Cost.** One component in `Reply`, and one flag in a step.

**A request that read the write of a running request.** That one could later read a forged value. A check now asks all shards for their running commands, waits briefly for them, and has the groups
follow the writes of the remaining ones forward. A request that this reaches waits. The backward walk from the effect's request was rejected, since on a hot field it reaches through the whole retention.

It costs four message types, and one query to every shard per check. A check takes up to 250 ms longer, and 2 s once if a shard is down. If the search exceeds its limits, all of a shard's effects wait
until the requests have ended that ran at their first check. A compromised service can prolong that during a containment, by reporting requests that never end.

The table has the time from a command's response to its effect, as median and maximum, in one run each on 3 shared cores. Two services had a containment and 8 clients on a hot field.
In the last two rows, 4 more clients wrote that field, slept 2 s and read it. All effects were released.

| the effect's request | `346f68fe` | with the fix |
|---|---|---|
| reads the hot field, and all requests are short | 0.49, 0.65 s | 0.67, 0.99 s |
| reads another key | 0.51, 0.67 s | 1.05, 1.58 s |
| reads the hot field | 0.51, 0.67 s | 3.65, 4.47 s |

**Still open.**

- The running request is on a shard that is down, no recent check has seen it there, and it resumes later. Waiting for every shard would hold all effects while a compromised service is stopped.
- The taint arrives through a request that started later. If each request writes a field, and then reads what its successor wrote, a forged read at any later time taints all of them. No effect is then
  ever safe, so a containment cannot both release honest effects and cover this case.

`growth` also saw one release where members' adds cancelled out in the containment's trace but not in the repair's. See `forged-revert-is-not-held.md`.

**Tests.** `HeldWorkTest`. `effectIsHeldWhileAnInterruptedChildCanResumeWhoseWriteItsRequestHasRead` and `effectIsHeldIfItsRequestIsTaintedThroughARequestThatStartedLater` are expected failures.
