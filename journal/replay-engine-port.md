# Porting the replay engine

## State

`core/replay` of `507e7431` is copied, with its data types. **It does not compile yet, and no test has run.**

Added: causes, `pins` and `engineRun` in `Closure` and `MemberBatch`; `StreamRecord.Revised` (70) and `SendAdded` (71) with their index terms; `RevisionLog`,
`KeyPages`, `PinnedFields`, `RestoredRequests`; `FeedItem.CallEmits`, `CorrectedEmit` (with its delay) and `Delivery`, without `abortedRunId`;
`Rerun.createRedelivery`; the additions to `core/step`. Results of effects are left out. The call paths `-1` and `-2` are standalone steps
(`LoadedRecord.lacksHandler`). A `DerivedRead` counts as a get, so it finds too many differences.

## To compile it

1. `DecodedChunk.evaluate`: add `EffectItem` and `DeliveryChange` to the case of `MemberEffect`. The shard must also separate these items from the fields' ones.
2. `RequestLoader`: use the present constructor of `TraceJob`; create `retention` first, and pass it to `MarkedSearch`; pass the shard id to `checkStep`.
   Make `MarkedSearch.checkStep` and `addMembers` public.
3. `StoreLayout.forEachMutation`: a `Revised` has no mutation. That of `SendAdded` depends on the table of held children. Other switches may need cases too.
4. On a merge, keep one `PinnedFields`, one `Closure.pins` and one `CallEmits`. The pairing's `CorrectedEmit` has no `dueMillis`.
5. Regenerate `schema.txt`, and format. `EngineRun`, the two records and the revisions are not `@Evolvable` yet.
6. `StepEnds`, `Limits.checkCall` and `HandlerInfo.findError` duplicate `CallRunner`, `OutgoingCalls` and `Call`, which must use them.
7. Port `ReplayThreads`, `ReplayedSteps`, `CallSteps`, `ServiceHost`, the tests, `ReplayBenchmark` and `docs/replay-engine.md`.

## The new rules

All of this is from reading the code. None of the proposals is built.

| subject | finding, and proposal |
|---|---|
| Delay of a send | `Correspondence` and `DerivedIds.deriveChildId` include it already. |
| Pending children | `Children.updateRoot` already replaces one whose input has changed. |
| Second `get_all` | Likely cause: `PredictedKey.getAll` omits a field without a prediction, but `getValue` returns the original's value for it. So the validated `observedFields` and the scan can differ. Both must use one view. Reproduce it first. |
| Random seeds | `HandlerRun.runCode` derives the seed, which is wrong for secret ones. Record it for every call, and pass it in `TaskItem.RunCall`. A call that uses a missing seed stops, with a new `StopReason`. |
| Repeated step index | The constructor of `Original` still refuses the whole repair. |
| New children | `CallRevisions.listDeliveries` delivers them all. Add the cutover's timestamp to `ReplayInput`, bind each due child at its due time, and evaluate senders again when that timestamp advances. `CallData.getStart`, `Original.exists`, `CallEvaluator.evaluate` and `CallRevisions.createRevision` assume that a root has a record. Derived ids have a query's flag and no time, which affects retention checks, candidates and selectors. No bound exists. |
| Aborted children | Replace `abortedRunId`, which the engine still has internally, with a new child under another id. |
| Moved requests | Not computed. `Finding.Kind.MOVED_REQUESTS` exists. |
| Marked writes to pinned fields | The count is of fields per call, not of writes. |
| Deployments | `OriginalRun.closeStep` compares reads too. It must compare only writes, calls, sends, emits and output, and needs the recorded values of the further fields that the code reads. Earlier handler versions can be chosen by `CodeDeployed`. |
| Operations | `OperationRun` calls `applyOperation`, so it ignores the rules of stored JSON. |
| Old resubmitted requests | Their withheld emits are not in the ops, and `OriginalRun` does not get `pairedEmits`. |
| Memory | `EngineState.checkLimits` spills encoded calls, and refuses beyond the budget. Field nodes do not spill. |
