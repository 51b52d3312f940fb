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
`ReplayCasesTest` and `ChildAndEffectCasesTest` have its 20 cases. They test the oracle on scripted handlers, and the simulator's `ReplayCaseTest` runs them on the product.

Where the definition leaves room, the oracle decides as follows. A disagreement with the engine on these needs a decision, and is no bug by itself.

| subject | decision |
|---|---|
| Reproduction | Per call. It compares writes, calls, sends, emits and the output, on all fields that the key had. Only a call with a difference needs a version, the first of `Application.listVersions` that reproduces it. A callee without a record that no version reproduces stops the whole request, as an incomplete record. |
| A new read in a step that had no record | It reproduces if the call has any record. A call without one that now has an operation may have lost its record, so it stops the request. |
| Due time | The send's timestamp plus the delay, in the bits of the milliseconds. At a tie, originals run first, and new children in the order of their sends. |
| A waiting child that is sent with another input | It is dropped, and a new child with the same id runs or is held. `Outbox` has that state. |
| Ids | `releaseChild` may give a released child another id. `Application.deriveReplacementId` names the new child of an aborted one. |
| Moved requests | They are compared with the previous corrected history, so an unrelated later repair needs no confirmation, and a revert needs one. |
| Failed steps | `FailedStep` turns discarded updates and their reads into `Action.DerivedRead`. Treating each as a `get`, as before, would demand stops that the tracer rightly omits. |

| Emits of a keyed command's new run | A repetition takes over the earlier effect. A deferred emit counts as one of its step once it has entered the outbox. A request with a withheld emit is not reproducible. |
| Selectors and new children | A derived id has no time, so a selector marks a new child by the time of its send (`Request.timeMillis`). |
| Compensations | Only an effect that loses its emit in this repair needs the confirmation. One that an earlier repair left `unknown` does not. |

`ScopedReplayOracle` throws if a child is aborted and its sender is outside the scope, has no releases or pins, and keeps only the fields that an original read, so it cannot span a deployment.

## In the simulator

This part is model-written. `CorrectedHistories` runs the oracle through all repairs of a run. `ReplayInvariant` and `PairingInvariant` compare its results with the durable records,
in runs with only removals too. They replace `SerialHistoryInvariant`.

The simulated operator gives a confirmation only after the repair has stopped for it, and the check demands exactly the oracle's set at the commit. A shard that is offline can add
`allow_compensations`: see [the exact checks](simulator-checks.md). An operator that confirmed everything in advance would have hidden the missing confirmation below.

The test of 507e7431 that added a read after an upgrade no longer stops a request. `IfUpgraded` adds a read or a write instead, and half of the runs register the earlier version.

### Errors in the product that seeds and schedules found

| error | frequency |
|---|---|
| A released child with several steps was stopped as a resubmission of an earlier release. | 6% of the seeds |
| A reconciler in a retired service was refused for ever, so the repair never finished. | 7% of those with a retirement |
| A rerun's call to a service that is retired now failed in the past. | about 10% of those |
| A chain that grew faster than it replayed was throttled too late, and never drained. | one schedule |
| The two records of an aborted and resumed step refused the whole repair. | 1 in 500 |
| A call that no version reproduces stopped its request, although only another call had to run again. | 1 in 400 |
| A pending child was provisionally replaced, and then started live. The stops that the replacement had caused remained. | 1 in 500 |
| A removal's cutover had no common timestamp, so a new child of a later replay ran after later steps. | 1 in 500 |
| A failed shard was ahead of the cutover's timestamp, and a new owner was behind it. | 1 in 750, and one seed |
| No confirmation was required if the compensation and the held emit were both on offline shards. | 1 in 500 |
| A call with an operation and a later `get_all` rescheduled itself for ever. | 1 in 2,000 |
| A marked child that an earlier replay had left unsent kept a pinned write without a confirmation. | one seed |
| A stream that moved into a new cluster's group delayed the group's first grant by 5 s. | one seed |
| The first report of a commit by each group postponed `blocked`. | one schedule |

### Errors in the checks, and wrong guesses

- A callee whose caller's record lacks the replies was attached to the caller's last step, so it ran too late.
- A dropped released child is held again under its released id. The guess that it returns to its sent id was wrong.
- A process that had lost its lease finished a long computation, and took over the call's queue of steps from its successor.
- The exclusions of a repair did not extend to new children in `ContainmentInvariant`.
- The simulated operator lacked the admin API's wait for the shards' receipts, so a coordinator on old disks answered it.

### Result

Of 23,000 new seeds, [10 failed](bugs/replay-seed-failures.md), and those are fixed.

### Not covered

`callOverHttp`, JSON values, small limits on fields and records, processes with different handlers during a replay, spilling, and an accepted loss in a random run with replays.
