# The simulator

**Problem.** The repair protocol's bugs need two or three faults within a few milliseconds of a phase change. Tests on
real processes meet such a schedule rarely, and cannot replay it.

## Decisions

| decision | alternative | reason |
|---|---|---|
| Model the contract of the replicated log | Run a consensus protocol | Production uses Ratis, which cannot run on simulated time. A second Raft would only test itself. |
| Record everything, and check after convergence | Check after each event | Closures are known only after their commits. Logical timestamps keep the order. |
| Truth is an extra follower that applies each entry as it commits | Ask a live replica | It gives the exact instant of durability, and survives expiry. |
| Faults and requests follow the first message of each phase | Uniform times only | A fence lasts about 10 ms of a 10 s run. |
| Each seed uses a random subset of fault kinds and op kinds | Always all | A frequent kind cannot then mask a rare one. Not measured separately. |

## Bugs found

| bug | rate | fix |
|---|---|---|
| A stalled log applied the prepare of an aborted run just before that of the next run. The group then built a tracer from a closure whose members were not yet attached, and sent an empty feed. The repair was `done`, with forged values left. | 1 of the first 10,000 seeds | A live run always supplies its own tracer. |
| A shard that reopened its stream twice in a row forgot to wait for the clock. Its ids were up to 3.4 s in the future, so a selector that ended now missed them. | 2 of 20,000 | The wait follows the id generator, not the last grant. |
| A coordinator that had just restarted, and had heard only of a clock that was behind, ended the selector at that clock's time. | 4 of 200,000 | A selector ends at a time on which two clocks agree. Until then the API answers 503. |
| With 1,800 shards and one failure per second, no repair committed in 40 s. Each staging round waited for a fresh lease to end, none counted as short, and an abort reset the count. | the first such run | Staging is bounded by time, across aborts. |

The first three are scripted in `RegressionScheduleTest`. The oracle could not see the second and third, because it
compares the times in ids. They appeared only with a check against simulated time.

Seen and left: a child request whose first step always exceeds the timeout is redelivered for ever. Dropping it would let
a long pause lose a child request. With clocks that drift by 5%, an id can be up to about 0.3 s ahead of the selector's
end; the check allows 1 s at that drift, and 5 ms without.

Before the third fix, seeds 0 to 199,999 took 3 min 15 s on 16 threads (13 ms of CPU per seed), and committed 341,015
repairs. Five failed: four with that bug, and one false alarm.

## False alarms

- A delayed call arrived after the final reads. Convergence now includes calls in transit.
- Twice a status stayed the same for 10 s without `blocked`, while shards were in fact recovering or taking their feeds.
  The check now counts what shards report on the wire as progress.
- Three were the oracle's; see `oracle.md`.

## How sensitive it is

Each line removes one safeguard from a copy of `core`, and runs seeds 0 to 1,999.

| safeguard removed | failing seeds |
|---|---|
| a query waits for the key's last write | 1,702 |
| a write waits for its callees' confirmations | 1,353 |
| the fence waits for the shard's position to be durable | 370 |
| a round waits for members in transit | 58 |
| a shard ignores an old directive | 19 |
| ids skip past the selector's end at activation | 19 |
| queries are flagged | 17 |
| the watermark rejects an old delivery | 9 |
| the lease's margin (2.5 s in place of 3.4 s) | 6 |
| a closed stream counts as fenced only after its lease | 5 |
| every query is flagged after a feed restarts | **0**; `CutoverTest.fencedShardWithRestartedFeedFlagsEveryQuery` fails |
| a group that lacks the epoch answers no lookup | **0**; `LookupTest.groupRespondsOnlyOnceItHasTheShardsEpoch` fails |
| a lookup also applies the selector | **0**; `LookupTest.markedRequestIsUndoneEvenIfTheHistoryLacksIt` fails |
| the fix of the stale prepare | **0** (1 with an earlier workload); `RegressionScheduleTest.prepareOfACancelledRepairIsAppliedJustBeforeThatOfTheNext` fails |

The check of a closed stream's lease first failed 2 seeds, and then none after a change of the workload. It took a fault
that drops directives but not appends, and requests aimed at the faulty shard. 2,000 seeds reach no schedule that needs
the four safeguards with a zero, so each has a directed test. Before those, the last three could be removed without a failure in the simulator's scripted tests,
or in those of `core.shard` and `core.group`. The first schedule of the stale prepare no longer needs its fix, because a run of the same repair keeps the tracer.

## 200,000 seeds before the release

Seeds 1,000,000 to 1,200,003 on commit `0fa9909` had one failure, seed 1160747: a delayed child request never fell due. A log node had
just restarted with its clock 32 minutes ahead, had heard only that clock, and gave it to a shard. The shard's ids stayed 32 minutes in
the future, where a selector that ends now would also have missed them. A node now gives out no time until it has heard two clocks.
On commit `f66a1bc`, which has that fix, the same 200,004 seeds passed.

## Why 200,000 seeds missed the faults of `bc612d4`

More seeds would not have helped. Each fault lay outside what a run could do, or what an invariant could see.

| gap | faults that it hid | now |
|---|---|---|
| The faults were those of the stated model, so the log never lost an entry. | old, empty and foreign disks | `LogRollback`, `LossTest` |
| Limits and budgets had their defaults, which a run of 100 requests never reaches. | failures on size limits, refused containments, large feeds and outboxes | drawn from tiny values |
| The oracle takes the recorded observations as complete, so a missing one is invisible to it. | a failure on a size limit | Each surviving step's results, as its code saw them, must also hold in the last history. |
| Invariants restated the mechanism and not the user's rule: a child *starts* once, the principal's *own* effects wait, resubmission is ordered *per key*. | lost credits, released payouts, reordered and repeated requests, writes behind a 503 | See [child requests](child-requests.md), [containment](containment.md) and [resubmission](resubmission.md). |
| Every process had the same code. | children dropped in a deployment | `SHARD_OUTDATED_CODE` |
| With a short retention, any refusal counted as right. | a repair refused for an old child | `DelayedChildTest`; random runs still accept any refusal then |
| Files, HTTP, JSON and the admin API are outside the simulator. | I/O errors, and most of what a responder saw | `FaultyDisksTest` runs the real storage code on a faulty file system. The rest has tests of its own. |

With the fixes in place, the first 600 seeds with the new faults passed, so we planted two of the old bugs again. Without the observation of a
full key, 6 of 400 seeds fail. With a lineage that accepts every history, 8 of 400 do.
