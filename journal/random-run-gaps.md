# Random runs with losses, expired closures and spilling

This entry is model-written.

**Problem.** Testers found two bugs in replays after an accepted loss, which 20,000 seeds had missed because no random run combined the two. No run let a closure expire or spilled either.

| option | result |
|---|---|
| Add losses to `RandomRun` | Not built. The serial oracle and most invariants need the complete history. |
| Compare with a run without the loss | `LostReplayTest` does. It must copy the disks after the last request, so no request loses a part, which is where the bugs are. |
| Forge a huge number among small ones, and look for huge values | Chosen (`MarkedTraffic`). It needs no history. It misses a forged branch, a value that went through a remainder, and a lost honest request. |

For lost honest requests, the loss test also has keys whose requests lose nothing, and the expiry test has honest timers.

| run | seeds | failed | in the build |
|---|---|---|---|
| A loss after a repair | 600 | 2, and 29 of 100 with the resubmit of a removal: [three bugs](bugs/forged-values-return-after-loss.md) | 8 |
| A loss during a replay or its plan | 300 | 0 | 8 |
| Closures that expire, with restarts and wiped disks | 150 | 0 | 3 |
| `--all-repairs --spilling`, from seed 93000000 | 200, with 7,807 extents | 0 | 12 |

Planted errors were caught: an inverted match of expired work by 3 of 3 expiry seeds, and a spill file that zeroes its earlier extents by 7 of 12 spilling seeds.

The first loss runs failed in the harness, which demands that a call that runs again repeats its durable steps. A request that has lost a record may run anew, so `Simulation.loseLaterRecords` drops that demand, [only for the lost steps and their calls' callees](reviewed-checks.md#changed-expectations).

## Loosened checks

| check | now |
|---|---|
| The repair timeout of `incident.yaml` had gone from 300 to 900 s. | Restored. The replay at full size takes 457 s, so it fails the profile. |
| `bench` went on without a log node's agent, and still called the run cold and verified. | It goes on, and reports a violation. |
| `bench` goes on with a node's stale counters. | It goes on, and reports a violation if the baseline's costs use them. |
| The replay's verifier checks attempts by count and checksum, and allows one wrong seller per stop. | The checksum [is exact enough](reviewed-checks.md#loosened-checks), and the bound on sellers is still loose. The money check is no longer skipped after a stop. |
| An aborted attempt's read justifies a removal, and an `unknown` effect needs no confirmation. | Kept, since [the oracle was wrong](bugs/replay-seed-failures.md#the-oracle-was-wrong). |
| `RootTokenRotationTest` repeats a call after 503. | Kept. An election gives 503 whatever the token, and the next response is checked. |
| Retention refusals, `HeldWorkTest`, `StalledOwnerTest`, the ramp and `StoredRequestsTest` | Unchanged since [two](simulator-checks.md) [entries](replay-port.md) explained them. The last two follow the product, so a test alone cannot restore them. |

## Still not reached

- JSON values, `callExternal` and `callOverHttp`: the simulated programs run below the SDK, which implements them.
- Small limits with replays: the corrected history is then not unique.
- A restore of a whole cluster's backup. `RandomCutTest` checks only the cuts.
- A tail that is long in bytes. Two seeds in three read it in pieces of 1 or 7 records.
- The eviction of a tracer's events, since the spilling runs keep a quarter of a large budget free.
- A loss or an expiry together with other faults, reconcilers, containments, reverts or deployments.
