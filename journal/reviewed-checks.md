# A review of changed checks and expectations

This entry is model-written. Its author had written none of the changes, and compared each with the definitions of a removal and of a replay.

## Two changes of the oracle

**The sleeps of a replacement (`af6ac727`): the engine and the oracle were both wrong.** The definition makes the replacement of an aborted child a new child, and holds a new child that would still sleep at the cutover.
Both ended its sleep at the cutover instead, so no random run could notice an early deadline. The definition can be met. [The objections to a hold](bugs/replay-moves-step-across-sleep.md) were that a release repeats an effect,
and overwrites a later write. The definition accepts both, and an operator decides on them, while an early deadline is in no list. The strict oracle can land only together with the engine's fix.

**A retired service calls itself (`97444c0a`): the oracle is right, and the definition lacked an exception.** It said that a service that was retired at that timestamp refuses the call. A counterexample:

1. A forger empties an account. A request sends a delayed child, which debits that account if it is covered, and credits another key of the same service.
2. The service is retired. The child runs, as all sent children do, and transfers nothing.
3. A replay removes the forgery. The child's rerun debits, and makes a new call. A refusal would lose the credit.

That would break the rule that only a child's own code can make it fail. And a live call of this kind succeeds, so the corrected history would be no possible execution.
The oracle demands that the call runs, so it allows no second result. `RetirementTest.rerunOfASentChildCanCallItsOwnService` has this history, and [the manual](../docs/replay.md) has the exception.

## Changed expectations

| change | verdict |
|---|---|
| `ElectionTimeoutTest`: a vote of 9 s gives 4,000 ms instead of 2,020 | Right, and still an equality. The old value was the bound that caused [the bug](bugs/slow-votes-elect-nobody.md): `timeoutCoversAVoteOfThreeSeconds` contradicts it. The test still demands 420 ms once there is a leader. |
| `ForkTest`: three cases now expect a possible duplicate | Right. They expected none for work that a repair after the backup holds, which [paid twice](bugs/restored-revert-pays-held-child-again.md). A request or a due time after the release still expects none, so holding everything fails. |
| `Simulation.loseLaterRecords`, which two tests opt into (`33b60116`) | Needed, but too wide: one lost record exempted every step of its request. It now exempts the lost step and the calls below its call. |

Exempting only the lost steps was tried first, and passed 60 seeds of `RandomReplayLossTest`. It is wrong: the callee of a lost run may run again, as [documented](../docs/data-loss.md).
A count in 25 of those seeds found no repeated step at all, so they do not exercise this check. `LostChildStepTest` has both cases.
With a planted bug that resumes a step without the values that it had read, it passes with the wide exemption and fails with the new one.
The new one passed 150 seeds of `RandomReplayLossTest`, and 300 of `--all-repairs` from 95000000, which have no losses.

## Loosened checks

| check | verdict |
|---|---|
| The timeout of `incident.yaml`, and a failed log agent | [Restored earlier](random-run-gaps.md#loosened-checks). |
| Stale counters in `bench` | Restored: they are a violation in the four readings that give the baseline's costs. A run with a killed process reported it. `ClusterMonitorTest` covers only the warning that becomes the violation. |
| Attempts by count and checksum | Kept. Each slice sums only attempted ids, so equal counts prove equal sets unless two slices have emitted one id. The hash is a bijection, so one such id is always found (`EffectAttemptsTest`). Several pass only by a 64-bit collision. |
| One wrong seller for each stop | **Still loose:** it does not demand the stopped request's own seller. Every field is compared exactly with the corrected history, so this bound only checks the oracle against the attack-free money. |
| An aborted attempt's read justifies a removal | Exact: what a failed step has observed counts as read. |
| An `unknown` effect needs no confirmation | Exact: only a compensation needs one, and that effect gets none. |
| A retention refusal names no request | Exact: the definition demands only the oldest covered time, and [the check](simulator-checks.md) demands an expired step that the repair needs. |
| A call is repeated after 503 | Kept: 503 says nothing about the token, and the final response is checked. |
| The ramp | Kept: [no controller](replay-port.md#the-ramps-of-throughputcontrollertest) passes both earlier demands, and the promise is the 70%. Without a shortage of CPU, the test demands full speed. |
| No release during a chain | Exact: the earlier demand released an effect that the chain's last request could still taint. |
| A starved owner keeps its shard for 60 s | Kept: that is the documented bound. A blocked or spinning owner must still lose it within 2 s after its 10 s. |
| A restored timer of `346f68fe` is listed | Kept, as a documented limit. Its data cannot show whether a run repeats an effect. |
| 1,200 ms for a failover | Never loosened. The single failures of `PeerAuthorizationTest` and the console's suite, and those of a script with a slow disk, were not examined again. |

Three fixes had no test. Each new one fails once its fix is taken out:

| fix | test |
|---|---|
| A node exits after a thread's fatal error | `NodeMainTest` |
| An owner withdraws its stale delay | `PartialFailureTest.keepsAnOwnerThatRecoversJustBeforeTheVerdict`. In steps of 100 ms, the shard moves from 2.2 s of starvation, and from 1.9 s without the fix. |
| Growth with an IPv6 address | `ClusterGrowthTest` |

A really full heap in a shard, and a power loss under RocksDB, still have no test in the build.
