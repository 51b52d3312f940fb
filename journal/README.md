# Journal

One entry per design decision: the problem, each option that was tried with its numbers, and what failed. The entries are model-written, and describe the code of their time.
[bugs/](bugs) has one file for each bug.

## Repairs

- [The repair protocol: where it differs from the first design](repair-protocol.md)
- [The hold](hold.md)
- [The tracer](tracer.md)
- [Timelines and the write column](timelines.md)
- [Counters without a fold](tracer-counters.md)
- [Where a trace's time goes](tracer-phases.md)
- [Warming up the tracer](tracer-warm-up.md)
- [Overlapping the commits of reading steps](overlapped-reads.md)
- [Tracing a large closure from a cold disk](bulk-reads.md)
- [Batch lookups, and scaling with log groups](batch-lookups.md)
- [Closures beyond the heap](closure-spill.md)
- [How the cost of a repair grows](cost-growth.md)
- [Repairs that could not finish](large-repairs.md)
- [The sweep and the effect statuses](sweep.md)
- [Pacing a repair](repair-pacing.md)
- [Keeping a repair's progress](repair-failover.md)
- [Expiry under overlapping repairs](overlapping-repairs.md)
- [Redesigns towards a repair in 5 seconds](repair-redesigns.md)
- [The default bound of an apply](apply-bound.md)
- [Undoing created fields without their timelines](creations.md)
- [The five-hour removal on four-core log nodes](removal-speed.md)
- [Chains without a message per link](chains.md)
- [The sweep after `done`](sweep-after-done.md)
- [The fence and slow shards](slow-shard-fence.md)
- [Holds behind reconcilers and slow shards](reconcilers-and-slow-shards.md)

## Replay

- [Replays in the benchmark](replay-benchmark.md)
- [Verifying a replay in slices](replay-verification.md)
- [The CPU of a first replay](replay-cpu.md)
- [Defects of the first replay engine](replay-engine-defects.md)
- [The replay engine](replay-engine.md)
- [An aborted child whose sender has expired](replay-expired-sender.md)
- [A replay during a deployment](replay-during-deployments.md)
- [Keeping a replay's progress](replay-failover.md)
- [New children in a replay](replay-new-children.md)
- [The oracle of a replay](replay-oracle.md)
- [Porting replay together with four redesigns](replay-port.md)
- [Porting the replay's protocol](replay-protocol-port.md)
- [A replay as a repair](replay-protocol.md)
- [Reports of a replay](replay-reports.md)
- [A replay at full size](replay-scale.md)
- [Making a replay converge](replay-convergence.md)
- [The speed of a replay](replay-speed.md)
- [Messages, windows and slow leaders in a replay](replay-exchange.md)
- [Replaying dependent chains](dependent-chains.md)
- [What a handler sees in a replay](replayed-handlers.md)
- [Resubmission](resubmission.md)
- [Replay and speed work that was not released](unreleased-replay.md)
- [Pairing effects on top of the released worklists](effect-pairing.md)
- [Keeping the facts of the outside world](effects.md)
- [Unknown outcomes of effects](unknown-outcomes.md)

## Selection, containment and reports

- [One parser, and selections that can grow](selection.md)
- [One selector function for the work of expired requests](selector-origin.md)
- [Child requests that are older than the retention](delayed-children.md)
- [Containment](containment.md)
- [Clearing effects during a containment](clearance.md)
- [The summary of a plan](summary.md)
- [Exact exposed queries](exposed-queries.md)
- [Gaps in reports, and confirmations](report-gaps.md)
- [One decision on whether a list is complete](list-completeness.md)
- [Versions of worklist rows](worklist-versions.md)
- [The slowest admin calls](admin-scans.md)
- [The incident workflow](incident-workflow.md)
- [The web console](console.md)
- [Replay in the console](console-replay.md)

## Serving requests

- [The commit path](commit-path.md)
- [What a command waits for between its steps](durability-tokens.md)
- [Where handlers run](handler-scheduling.md)
- [Pacing the event loop](turn-pacing.md)
- [The always-on cost](always-on-cost.md)
- [Tail latency: collections and deoptimization](tail-latency.md)
- [Backpressure](backpressure.md)
- [Slow clients and large calls](slow-clients.md)
- [Child requests: exactly once, with bounded markers](child-requests.md)
- [Child requests that wait](waiting-children.md)
- [The outbox on disk](outbox-on-disk.md)
- [Resuming interrupted requests](resumption.md)
- [A process's fault is no handler's result](process-faults.md)
- [The context in one header](embedding.md)
- [Connections of a shard that everyone calls](connections.md)
- [Calls through shared memory](shared-memory.md)

## Formats and storage

- [Version 2 of the step record](step-record.md)
- [Evolvable schemas](evolvable-codec.md)
- [JSON that reads back equal](json-mapping.md)
- [Canonical JSON for stored values](canonical-json.md)
- [The shard's store](shard-store.md)
- [The history store](history-store.md)
- [A recent snapshot of each stream](stream-snapshots.md)
- [The replicated log](replicated-log.md)
- [Repairing corrupt pages](page-repair.md)
- [Equal index runs on all replicas](equal-index-runs.md)
- [Storage faults](storage-faults.md)
- [Detecting a change of `tracking_enabled`](fixed-settings.md)
- [One set of formats for the fixes after 0.3.0](formats-after-0.3.md)

## Failures and operations

- [Failover of shards](failover.md)
- [One way to judge health](health.md)
- [When a restarted process is ready](standby-readiness.md)
- [Zones](zones.md)
- [Losing machines among 1,000 shards](losing-machines.md)
- [Returning leadership to the preferred replica](leadership-transfer.md)
- [Detecting lost and diverged histories](lineage.md)
- [Disks, copies and losses](disks-and-losses.md)
- [Rejoining after a lost disk](replica-rejoin.md)
- [Replacing a log replica](replica-replacement.md)
- [A blocked standard error, and DNS outages](blocked-output-and-dns.md)
- [The accessors of the cluster time](cluster-clock.md)
- [Growth without downtime](growth.md)
- [Security](security.md)
- [Start-up time and memory of a node](start-up.md)
- [Backups: one cut of all logs](backup.md)
- [Rolling upgrades](rolling-upgrades.md)
- [A restore is a fork](restore-is-a-fork.md)
- [Memory is reserved in bytes](memory-reservations.md)

## Verification and benchmarks

- [The simulator](simulator.md)
- [The oracle](oracle.md)
- [The independent check](independent-check.md)
- [Verifying 370 million steps on one machine](verification-at-scale.md)
- [The Tamberlo workload](tamberlo-workload.md)
- [The baseline](baseline.md)
- [Benchmarking the five-hour incident](incident-benchmark.md)
- [Laying out 1,000 processes in three zones](incident-layout.md)
- [The five-hour incident at full size](full-size.md), and [again, with reconcilers](full-size-with-reconcilers.md)
- [Comparisons with 4a12fc92 on an idle machine](comparisons-with-0.2.md)
- [Comparisons with 0.3.0](comparisons-with-0.3.md)
- [Measuring where the time goes, and cold runs](breakdown.md)
- [Repairs on many machines](many-machines.md)
- [1,000 shards on one machine](thousand-processes.md)
- [Measurements up to release 0.2.0](measurements-to-0.2.md)
- [Earlier measurements](earlier-measurements.md)
- [Exact checks in place of three allowances](simulator-checks.md)
- [Random runs with losses, expired closures and spilling](random-run-gaps.md)
- [A review of changed checks and expectations](reviewed-checks.md)
- [Checking that the money adds up](payout-sums.md)

## Other systems

- [Causes](causes.md)
- [Calls to services outside Untaint](external-calls.md)
- [Import, export and the change feed](state.md)

## The project

- [The modules](modules.md)
- [Repairing the data of earlier releases](stored-releases.md)
- [Prior work: Warp, Aire and μVerum](prior-work.md)
- [What each release changed, in detail](release-details.md)
