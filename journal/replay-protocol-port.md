# Porting the replay's protocol

The protocol around the replay engine exists in `507e7431`, whose base is `346f68fe`. [A replay as a repair](replay-protocol.md) has its design.
The port is **unfinished: no replay runs yet**. This file is model-written, and nothing in it was measured.

## State

| part | state |
|---|---|
| A repair's kind, target and pins; `AcceptServicePins`; the checks of a target (`EarlierRepairs`) | Integrated, without tests of their own |
| `Finding`, `Confirmation`, and their check in `RepairScheduler` | The same. Only the tracer reports a finding, for pinned writes. |
| The tracer ignores pinned fields (`TraceJob.pins`) | The same. No run passes it pins yet. |
| Messages, `ReplayControl`, `PinControl`, `RunControl`, `TraceRun` with `TracerRun` and `ReplayRun`, the drivers, revisions, feeds, lookups, `Invoke.replayable` | In the commit "Port the replay's coordinator, group and messages", on the branch `unfinished-protocol`. Its conflicts are resolved. It was **never compiled or formatted**, because `core/replay` was missing. |
| `ReplayGate`, `TaskRunner`, `RevisionReceiver`, `StagedDeliveries`, `CorrectedOutputs` | Copied into that commit, and not wired into the shard |
| Held children, `releasesHeld`, the cutover's timestamp, `Service.Builder.pin`, a lost replay, `docs/replay-protocol.md` | Not started |

**Until that commit is merged, `RepairScheduler` ignores a repair's kind and pins, and would run a replay as a removal.** No API may set them before then.

## Decisions

**Confirmations are derived from summed counts.** `507e7431` had one counter and one flag for its one confirmation. The confirmation of compensations
depends on counts from different groups: a child that one group holds concerns a compensation in another. So no group can decide it. Groups report
`Finding(kind, subject, count)`, `TraceCounts.merge` sums them, and `Confirmation.countCases` is the only rule. The coordinator checks it after each complete round
that began after the apply, including the fenced one, and returns the repair to a plan. A further confirmation needs one constant in each enum.

**A repair with a resubmission of an earlier release cannot be resubmitted or reverted.** Its honest requests have run again under new ids.
This replaces `Committed.isRestorable`, which refused all repairs of earlier releases. Whether the effects of the other old repairs can be paired is not checked.

**Merging.** Conflicts became few when the imports were removed from all three versions, and the hunks about speed from `507e7431`'s, before `git merge-file`.
Left out on purpose: `abandonAttemptIfTimedOut`, dormant streams, encoded member batches, fetches by key, `findPlanTracer` and `ShardDirective.expiredBeforeMillis`.

## Next steps

1. Merge `core/replay` with `Closure.pins`, `EngineRun`, `RevisionLog`, `StreamRecord.Revised`, `SendAdded` and `FeedItem.Delivery`. Cherry-pick only `878c8878` from the branch.
   Its files have the union of both trees' imports, so remove the unused ones. Adapt the tests that construct the extended messages.
2. Wire the shard, from `git diff 346f68fe 507e7431`:

   | file | hunks that mention |
   |---|---|
   | `Admission`, `CallComponents` | `replayGate` |
   | `StepRecorder` | `replayable` |
   | `RepairFollower`, `RepairHost`, `SessionUpcalls` | `revisions`, `ReplayDirective`, `ReplayStatus`, `getPinnedFields` |
   | `Session` | `TaskRunner` |
   | `Shard` (there `GroupMessageDispatcher` and `StreamLifecycle`) | `RevisionChunk`, `OutputResult`, `TaskRequest`, `releaseReservation` |
   | `DecodedChunk`, `StagedFeed`, `SpilledFeed`, `RepairWork` | `deliveries`, `DELIVERY` |

3. Call `Refusals.checkEngineRepairs` from the tracer. Without it, a removal or containment after a replay traces the obsolete recorded history.
4. Add `Service.Builder.pin`, `ServiceCode.getPinnedFields` and its implementation in `ServiceHost`.
5. Make `RepairScheduler.describeUnapproved` compare `RunControl.countCertainMembers`, or a replay's provisional unsent children exceed the bound.
6. Resolve the conflicts below, write the tests, and port `docs/replay-protocol.md`. Remove the old resubmission from `docs/internals.md`.

## Conflicts with later changes, found by reading

| problem | proposal, not built |
|---|---|
| `Repair.dropIdsIfEnded` drops a selector's ids beyond 100, and `EarlierRepairs.createEngineSetup` takes the standing selectors from those records. A revert would restore requests that another repair has marked by id. | Send the reverted epochs instead. Each group takes the selectors from its closures. |
| `EarlierRepairs` checks only the target for an old resubmission. | `RestoredRequests` must also skip the members of every such repair. |
| `HoldChecks` adds unfinished requests to a run with `addMarkedRequests`. The engine has no such input, so `ReplayRun` refuses the run, and effects would stay held. Only a containment's own trace switches to the engine. | Add marked requests to `ReplayInput`, and handle `EngineSetup.NEEDED_TEXT` for the clearance's run. |
| `StreamSession.isDropped` ignores a later revert. | Let the newest closure decide, as `isUndone` does. |
| `StagedDeliveries` puts a new child into the outbox, but a repair must start no live child. | Append a record that stores it in table `h` of the sender's shard, with its key, so that splits carry it. The release deletes it and appends `SendAdded` with a new id, in one append. A later repair must look held children up, like pending ones. Their rows must not expire. `RevisionCursor.isApplied` must recognize the new record. |
| Shards report no findings, so `ALLOW_COMPENSATIONS` is never required. | `ShardStatus` carries those of the staged feed and of earlier repairs. `TraceRun.createReport` adds them. A shard that is down needs its last counts in `StreamSummary`. |
| `Queued.releasesHeld` reaches no shard. The apply can follow the `RunSetup`. | Carry it in the `RunDirective`, the prepared closure and `StreamMessage.Commit`. |
| The engine needs the cutover's timestamp for new children that are due. `ReplayControl` moves the cut only outside an attempt. | Pass the cut of each window in `ReplayInput`. In a fenced round, raise it to the greatest timestamp of all shards, and have each shard observe it before its activation. |
| `GroupResumption` copies a lost repair's closure. For a replay, `RevisionFeeds.createFrozen` would feed only the revisions that survived; `507e7431` applied it as a removal. Both are wrong without notice. | Refuse to resume without a confirmation that names the replay. |
