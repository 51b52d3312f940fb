# Porting the replay's user interface

## State

Nothing of the replay's reports, admin API, client, command line, console or manual is ported. They need `core/replay` and the running protocol. This plan is
model-written, from reading a part of `git diff 346f68fe 507e7431`. None of it was built or measured. Of the changes to the command line, the console,
`report/exposed` and `admin/cache`, only the file names were read.

## Steps

1. **Creation.** Move creation out of `RepairEndpoints`, as `507e7431`'s `PlanEndpoints` does, and take `mode`, `pins`, `resubmit` and `revert` from there. Do not copy
   that file. It lacks `SelectorEnd`, `RetentionWindow`, `IdCounts`, `starts_at_retention`, the limit on open ids, and the routing of `/v1/selections` to the coordinator.
   Keep its `NON_NULL` on `mode` and `pins`, so that stored digests of idempotency keys still match.
2. **Apply.** Add `keep_pinned_writes`, `allow_compensations`, `allow_moved_requests` and `release_held` to the body, pass them to `MetadataCommand.Apply`, and
   give 409 for `Confirmation.listMissing`. The server's `ApplyBound` detects a missing bound with `equals(NONE)`, which is wrong once the record has other members.
3. **Status.** `RepairStatusJson` gets `mode`, `target_repair_id`, `pins`, `replay`, the findings and the required confirmations. A repair with a target has no selector,
   and no warning that nothing matched. `TraceCounts.findings` replaces `markedPinnedWrites`, and has kinds for the held work by handler and type.
4. **Client.** Take `RepairRequest`, and the changes of `AdminClient`, `RepairStatus` and `TestCluster`.
5. **Reports**, in `core/report`:

   | action | files |
   |---|---|
   | copy | `honest/*`, `revision/*`, `CategoryCounts`, `RevisionPreview`, `DifferenceSearch`, `RevisedFields` |
   | merge | `ReportPart`, `ReportBlock`, `ReportRow`, `RowBlock`, `ChangeScan`, `ChangeSummary`, `LastWriterSearch`, `ShardAccess`, `GroupClosure.withBatches` |
   | omit, as speed work | `TraceResult`, `Share`, `TaskPool`, the partitions of `ExposedIds`, and the changes of `ClosurePreview`, `MemberRanges`, `FieldReplay`, `ScanTasks` and `MemberScan` |

   The server needs `HonestSection`, `ReplayAnnotations`, `ReplayExplainer` and the new rows of `RowJson`, but not `FollowerScans`, `DistributedCount` or `ShareTransfer`.
6. **What `507e7431` lacks.** It lists neither moved requests nor new children. `HonestSummary.StopCount` groups by handler and reason, but not by time. `SequenceCheck`
   proposes a pin for a top field whose last writes each added 1: replace it by the field that the most moved requests `set`, and now `get` with another value.
   `RemovalFilter` assumes that aborted children are delivered again, so check it against the rule for new children.
7. Export timestamps in `/v1/history`. Port the command line, the console, `ReplayCommandTest`, `ExternalEffectsTest` and `ReplayFaultsTest`.
8. **The manual still describes the deleted resubmission**: `grep -i resubmi docs/*.md`. `admin-api.md`, `runbook.md` and `writing-a-service.md` have whole sections, and
   the README links to the last two.

## The default bound of `apply`

It is still 10% above the reviewed count, and at least 100 requests: `ApplyBound.addMargin`. The console gets it as `default_max_tainted_requests`.

- Under live traffic a closure grows with the time since the review, so no fixed percentage fits both a recent attack and an old one. An untried option: add the growth
  that the plan's own rate predicts up to the cutover, capped at a fixed multiple of the reviewed count.
- `RepairScheduler` bounds `taintedRequests`. In a replay those are only the removed requests, so reruns have no bound.
- `doesNotCommitAPlanThatHasOutgrownItsReview` in `cli`, and the console's `current-state`, `reports` and `review` tests assert the present default. `admin-api.md`,
  `command-line.md`, `console.md`, `runbook.md` and the help of `--margin` state it.
