package dev.untaint.control.coordinator;

import dev.untaint.model.id.Stamp;
import dev.untaint.model.repair.LiveLoad;
import dev.untaint.model.repair.WorkShare;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.model.topology.LayoutState;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.protocol.environment.ReconcileLoop;
import dev.untaint.protocol.environment.ReplicatedLog;
import dev.untaint.protocol.message.ControlMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The leader role of the metadata group for one term: proposes commands, and sends the groups their directives. */
final class CoordinatorLeader {
    private static final long DIRECTIVE_MILLIS = 150;
    private static final long WORK_SHARE_DIRECTIVE_MILLIS = 40;

    /** However short the retention, a closure outlives every call that was in flight at its activation. */
    private static final long MIN_CLOSURE_LIFETIME_MILLIS = 3_600_000;

    private final LogNodeContext node;
    private final MetadataState state;
    private final CoordinatorTerm term;
    private final GroupReports groups;
    private final ContainmentRuns containmentRuns;
    private final RepairScheduler scheduler;
    private final ProgressMonitor monitor;
    private final LayoutControl layoutControl;
    private final PolicyControl policy;
    private final PlacementControl placement;
    private final ReconcileLoop loop;

    private @Nullable ThroughputController throughput;
    private List<Object> failoverVersion = List.of();
    private List<Object> sentVersion = List.of();
    private long directiveMillis;

    CoordinatorLeader(
            LogNodeContext node,
            MetadataState state,
            ReplicatedLog log,
            long termNumber,
            Map<Long, RepairProgress> progressByRepair) {
        this.node = node;
        this.state = state;
        term = new CoordinatorTerm(node, state, log, termNumber);
        groups = term.groups;
        layoutControl = new LayoutControl(term);
        placement = new PlacementControl(term);
        containmentRuns = new ContainmentRuns(term);
        scheduler = new RepairScheduler(term, containmentRuns, placement.createDeploymentCheck());
        monitor = new ProgressMonitor(term, scheduler, progressByRepair);
        policy = new PolicyControl(term, containmentRuns);
        loop = new ReconcileLoop(node.environment().clock(), this::reconcile);
    }

    void propose(MetadataCommand command, Consumer<CommandResult> callback) {
        OptionalLong nowMillis = node.clusterClock().findMillis();
        MetadataCommand content = command instanceof MetadataCommand.Audited audited
                ? MetadataCommand.CODEC.decode(audited.command())
                : command;
        if (!(content instanceof MetadataCommand.ChangeLayout(LayoutChange.SetRetired change))) {
            term.propose(command, callback);
        } else if (nowMillis.isEmpty()) {
            callback.accept(new CommandResult.Unavailable());
        } else {
            MetadataCommand timed = new MetadataCommand.ChangeLayout(
                    new LayoutChange.SetRetired(change.service(), change.retired(), nowMillis.getAsLong()));
            term.propose(
                    command instanceof MetadataCommand.Audited audited
                            ? new MetadataCommand.Audited(audited.action(), MetadataCommand.CODEC.encode(timed))
                            : timed,
                    callback);
        }
    }

    void onApplied(CommandResult result) {
        term.onApplied(result);
        loop.requestRun();
    }

    void stop() {
        loop.stop();
        term.failPendingProposals();
    }

    void onReport(int senderNodeId, ControlMessage.GroupReport report) {
        groups.add(senderNodeId, report);
        loop.requestRun();
    }

    RepairStatus createStatus(Repair repair) {
        return monitor.createStatus(repair);
    }

    LayoutStatus createLayoutStatus() {
        return layoutControl.createStatus();
    }

    boolean requestClosure(long repairId, long afterMillis) {
        scheduler.keepPlanTraced(repairId);
        RunControl run = scheduler.findRun(repairId);
        return run != null && run.requestRoundAfter(afterMillis);
    }

    boolean isIdle() {
        return !term.hasPendingProposals()
                && state.findCurrent() == null
                && scheduler.getRuns().isEmpty()
                && containmentRuns.streamRuns().findAny().isEmpty()
                && state.getLayout().getState().transfer() == null;
    }

    PlacementControl getPlacementControl() {
        return placement;
    }

    PolicyControl getPolicyControl() {
        return policy;
    }

    private void reconcile() {
        if (node.clusterClock().findMillis().isEmpty()) {
            return;
        }
        layoutControl.reconcile();
        scheduler.reconcile();
        containmentRuns.reconcile(scheduler::needsRun);
        policy.reconcile();
        monitor.recordProgress();
        sendDirectives(updateWorkShare());
        placement.reconcile();
    }

    private WorkShare updateWorkShare() {
        List<Object> version = List.of(groups.getLeaders(), state.getPlacement().getFailoverCount());
        boolean hasFailedOver = !version.equals(failoverVersion);
        failoverVersion = version;
        if (!scheduler.isWorking()) {
            throughput = null;
            return WorkShare.IDLE;
        }
        long now = node.getMonotonicMillis();
        LiveLoad load =
                groups.streamReports().map(ControlMessage.GroupReport::load).reduce(LiveLoad.NONE, LiveLoad::merge);
        if (throughput == null) {
            throughput = new ThroughputController(load, state.getEpoch(), now);
        }
        if (hasFailedOver) {
            throughput.onFailover(now);
        }
        throughput.setPreventedRate(scheduler.getRuns().stream()
                .mapToLong(RunControl::getPreventedRate)
                .sum());
        throughput.updateShare(load, state.getEpoch(), now);
        return throughput.getShare();
    }

    private void sendDirectives(WorkShare workShare) {
        Repair last = state.findLastCommitted();
        Repair.Committed commit = last == null ? null : last.findCommit();
        ControlMessage.Decision decision = last == null || commit == null
                ? null
                : new ControlMessage.Decision(
                        commit.epoch(), commit.attempt(), last.state() instanceof Repair.Done, commit.releasesHeld());
        LayoutState layout = state.getLayout().getState();
        List<RunControl> controls = Stream.concat(scheduler.getRuns().stream(), containmentRuns.streamRuns())
                .toList();
        ControlMessage.PolicyDirective policyDirective = policy.createDirective();
        List<Object> version = List.of(
                layout.sequence(),
                Optional.ofNullable(decision),
                policyDirective,
                controls.stream().map(RunControl::getVersion).toList());
        long now = node.getMonotonicMillis();
        if (version.equals(sentVersion)
                && now - directiveMillis < (workShare.isIdle() ? DIRECTIVE_MILLIS : WORK_SHARE_DIRECTIVE_MILLIS)) {
            return;
        }
        sentVersion = version;
        directiveMillis = now;
        long timeMillis = term.getClusterMillis();
        // A silent group may have lost a replay, whose reapplication needs the other groups' history too.
        long reportedMillis = timeMillis - groups.getMaxReportAgeMillis();
        long expireBeforeMillis = state.getRepairs().stream()
                .filter(Repair::isOpen)
                .mapToLong(repair -> repair.getRetainedFromMillis(node.retentionMillis()))
                .reduce(policy.getRetainedFromMillis(reportedMillis), Math::min);
        int obsoleteEpoch = findObsoleteEpoch(Math.min(expireBeforeMillis, timeMillis - MIN_CLOSURE_LIFETIME_MILLIS));
        List<Long> tracedRepairIds = scheduler.listTracedIds();
        Stamp stamp = term.createStamp();
        // A group that is being added follows the members, and no run has a part for it.
        int receiverCount = Math.max(
                groups.getGroupCount(),
                layout.transfer() == null ? 0 : layout.transfer().change().group() + 1);
        for (int group = 0; group < receiverCount; group++) {
            boolean member = group < groups.getGroupCount();
            List<ControlMessage.RunDirective> runs = new ArrayList<>();
            for (RunControl run : controls) {
                if (member) {
                    runs.add(run.createDirective(group));
                }
            }
            var directive = new ControlMessage.GroupDirective(
                    stamp,
                    decision,
                    runs,
                    tracedRepairIds,
                    expireBeforeMillis,
                    obsoleteEpoch,
                    layout,
                    policyDirective,
                    workShare);
            int leaderNodeId = groups.findLiveLeader(group);
            if (leaderNodeId >= 0) {
                node.send(leaderNodeId, directive);
            } else {
                node.sendToReplicas(group, directive);
            }
        }
    }

    private int findObsoleteEpoch(long doneBeforeMillis) {
        int epoch = 0;
        for (Repair repair : state.getRepairs()) {
            if (repair.state() instanceof Repair.Done done
                    && done.doneMillis() < doneBeforeMillis
                    && groups.allMatch(report ->
                            report.finish().minFinishedEpoch() >= done.commit().epoch())) {
                epoch = Math.max(epoch, done.commit().epoch());
            }
        }
        return epoch;
    }
}
