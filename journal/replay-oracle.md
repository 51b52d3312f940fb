# The oracle of a replay

## Problem

A replay has no unique result: after a pass, "some or all" of the stopped requests join R. An oracle that computes its own R would reject right repairs. One that
takes R as given would accept a replay that removes every honest request, which is the failure that replays exist to avoid.

## Options

| option | why not, or result |
|---|---|
| Add all stopped requests after each pass, and compare R | The engine adds only the stops before a horizon. Both are right, and the sets differ. |
| Take R, and run one pass | It checks the values, but no removal. |
| Take R, and check that each member stops once it alone is put back | Two unreplayable requests that read each other's writes justify each other (`rejectsRequestsThatJustifyOnlyEachOther`). |
| **Start from the marked requests; after each pass add the claimed ones that stopped, earliest claimed pass first** | Chosen. The claim decides only the order. |

A pass is a priority queue of steps with their own timestamps, and a stack for the steps that inherit one. So ties run depth-first without the engine's tie paths,
and a mistake in those cannot be shared. Requests stay encoded until a pass reaches them.

One million commands with five million steps and a million effects, of which 100,128 ran again in one pass: 14.4 s of thread CPU for the repair, 0.8 GB of
heap after loading and 1.2 GB after the repair (one run, the test's `LiveSystem`, on a busy machine). Each further pass runs the whole history again.

## What the simulator needed

Its inputs and outputs were handles that named the executions behind them, so that the durability check knew each step's dependencies. A rerun could never produce
equal bytes. They are now pure values, and the dependencies are kept by call id.

The first generator rarely reached the hard rules: 300 seeds had 6 new children and 2 aborted ones. Two shapes of command were added: a branch over the same calls
and sends in other orders, and a child that emits and then sleeps for seconds. With more calls and sends in the mix, 1,500 seeds then had 710 and 721. The build
fails if its seeds miss a rule.

The serial oracle also runs on the seeds that have only removals, next to the old oracle.

## Errors that seeds found

| error | part |
|---|---|
| A member's `add(0)` was no change in its own repair, but a skipped write in the next, which then applied honest adds before an operation: 1 instead of 2. It predates replays. | tracer |
| A member's pending effect was executed after the activation, as its feed item had no key. | tracer |
| A step that had failed on a key full of forged fields counted as not reproducible, so its request was removed. | engine |
| A restored request kept a value whose writers a repair had removed in the meantime. | engine |
| A repeated idempotency key got the uncorrected output once the revision had expired. | protocol |
| A process without the effect type skipped the reconciler, and a revert then booked the opposite. | effects |
| The result of an effect expired before the new run of its aborted request took it over. | effects |

Of the first 300 seeds 48 failed once the simulator itself was right, and 2 of 600 after the engine's first five fixes.

## Where the definition has no unique answer

- **Limits.** A live step that succeeds does not observe the field count. A child fails on a full key, a replay lets it succeed, and a revert fills the key again: its
  observations now equal both its original's and its last replay's, which have different steps. So random runs with replays have the default limits.
- **Two versions at once.** "Its present code" assumes one. If the process that gets a task lacks the handler, the request stops. Runs upgrade only between repairs.
- **Late pairs.** The new run of an aborted request takes over that request's effect as `changed`, although an older effect without an emit has its very payload. The
  next repair should pair by payload, but does so only if it touches the key. Nothing is executed either way, and the reconcilers' sum is equal, so both pass.
- **Crashed or aborted.** Records cannot tell a request that crashed from one that a cutover aborted. Neither leaves R.
- **Discarded ids.** A failed step records no ids. If its reads depend on what its own `send` returned, it cannot be reproduced.

## Wrong guesses

- That every recorded step has a timestamp. A last step without operations gets a record only for its outcome, and the oracle must run the handler to know.
- That reproduction is per call, and skips callees without a record. A crash can lose a callee's only record, and the request must then stop.
- That a step's adds always apply to an absent field. Two large ones overflow.

## The second definition

The sections above describe commit 507e7431. Its rules allowed a double charge, so the oracle was changed to the new definition, from that text and without reading the new engine.
`ReplayCasesTest` and `ChildAndEffectCasesTest` have its 20 cases. They test the oracle on scripted handlers. **It has not yet checked a replay of the product.**

Where the definition leaves room, the oracle decides as follows. A disagreement with the engine on these needs a decision, and is no bug by itself.

| subject | decision |
|---|---|
| Reproduction | Per call. It compares writes, calls, sends, emits and the output, on all fields that the key had. Only a call with a difference needs a version, the first of `Application.listVersions` that reproduces it. A callee without a record that no version reproduces stops the whole request, as an incomplete record. |
| A new read in a step that had no record | It does not reproduce: that step has no timestamp, so the fields that it would have seen are undefined. |
| Due time | The send's timestamp plus the delay, in the bits of the milliseconds. At a tie, originals run first, and new children in the order of their sends. |
| A waiting child that is sent with another input | It is dropped, and a new child with the same id runs or is held. `Outbox` has that state. |
| Ids | `releaseChild` may give a released child another id. `Application.deriveReplacementId` names the new child of an aborted one. |
| Moved requests | They are compared with the previous corrected history, so an unrelated later repair needs no confirmation, and a revert needs one. |
| Failed steps | `FailedStep` turns discarded updates and their reads into `Action.DerivedRead`. Treating each as a `get`, as before, would demand stops that the tracer rightly omits. |

Gaps: `ScopedReplayOracle` throws if a child is aborted and its sender is outside the scope, has no releases or pins, and keeps only the fields that an original read, so it cannot span a deployment.
`EffectLedger` still models the earlier takeover of effects by the new run of an aborted command (`groupsWithLatePairs`, `EffectFacts`), which must follow the new pairing.

### Next steps

1. Simulator: apply `git diff 346f68fe 507e7431 -- simulator/src/main | git apply -3`, as far as the next section has not. `CorrectedHistories`, `ReportedRevisions`, `SentChild`, `Coverage`, `ReplayInvariant` and
   `ReplayWorkload` need the engine's revisions and the records of held children. `PairingInvariant`, `EffectRow`, `EffectInvariant` and `ReconcilerExecution` need the new pairing records. Leave out `CHARGE` and results of effects.
   Compare `heldChildren`, `newChildren`, `movedIds` and `listRisks` with the reports and confirmations. Give shards secret seeds, and pass them on as `RecordedStep.randomSeed`.
2. Port `ReplayCaseTest`, `ReplayScheduleTest`, `ReplaySeedTest`, `ReplayReportsTest` and the two planted bugs. Then run 20,000 seeds with all kinds of repair. None has run yet.
3. `HistoryPageWriter` lacks format 2. `DetailedPageParser`, which has no test, expects that of 507e7431 with two changes: op 9 is a derived read and op 10 an emit, and the input is followed by the byte 0, or by 1 and the signed seed.
4. Merge the benchmarks, the examples, the profiles and `cli/benchmark`. `RepairClaim` needs the cutover's timestamp from the API. `ordinary.yaml` and the demo with a replay have not run.

## In the simulator

Ported: `ProgramInterpreter` with its register, inputs and outputs as pure values (`CallRegistry`), `RecordConverter` and `ExecutionHandler`. Payloads stay strings, to which the register is appended.
`SerialHistoryInvariant` runs the oracle on the removals of every run, and seeds 0 to 1,999 passed at the first attempt. It leaves out aborted steps and those without a handler run, and checks no effects.

Not exercised yet: the instructions that use the register, and `RemovalApplication` with `ExecutionHandler`, since a removal runs no handler. `SimulatedApplication` and `ReplayInvariant` must replace
`RemovalApplication` and `SerialHistoryInvariant` before a run has a replay or a pin: the latter, like `ExactnessInvariant`, takes every repair for a removal without pins.

Not ported: `Deployment`, the instructions `Choose`, `Return` and `Diverge`, the generator's new programs, the kinds of repair in `Administrator`, `Scenario.runRepair`, and corrected epochs in `ReferenceModel`.
A trial merge of the workload and most invariants conflicted in 12 files. Keep main's `getCreatedSelector` in `CancellationCheck`, and its exemption for retired services in `ResumptionInvariant`, which needs
`ReplayOracle.isComplete` once programs branch. `Diverge` only added a read, which no longer stops a request, so it must change a result.
