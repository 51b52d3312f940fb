package dev.untaint.control.coordinator;

import dev.untaint.control.coordinator.RepairStatus.Phase;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.repair.Finding;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.ControlMessage.FinishReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds what the groups report to a repair's durable status, and notices a repair that makes no progress. */
final class ProgressMonitor {
    private final LogNodeContext node;
    private final MetadataState state;
    private final GroupReports groups;
    private final RepairScheduler scheduler;
    private final Map<Long, RepairProgress> progressByRepair;

    ProgressMonitor(CoordinatorTerm term, RepairScheduler scheduler, Map<Long, RepairProgress> progressByRepair) {
        this.progressByRepair = progressByRepair;
        node = term.node;
        state = term.state;
        groups = term.groups;
        this.scheduler = scheduler;
    }

    /** Followers call this too, so that whichever leads next knows how often the leader has changed. */
    static void recordCoordinatorChange(
            MetadataState state, Map<Long, RepairProgress> progressByRepair, long nowMillis) {
        List<Repair> open = state.getRepairs().stream().filter(Repair::isOpen).toList();
        progressByRepair.keySet().retainAll(open.stream().map(Repair::id).toList());
        open.forEach(repair -> getProgress(progressByRepair, repair, nowMillis).recordCoordinatorChange(nowMillis));
    }

    private static RepairProgress getProgress(
            Map<Long, RepairProgress> progressByRepair, Repair repair, long nowMillis) {
        RepairProgress progress = progressByRepair.get(repair.id());
        if (progress == null || !progress.getState().equals(repair.state())) {
            progress = new RepairProgress(repair.state(), nowMillis);
            progressByRepair.put(repair.id(), progress);
        }
        return progress;
    }

    void recordProgress() {
        long now = node.getMonotonicMillis();
        Repair current = state.findCurrent();
        for (Repair repair : state.getRepairs()) {
            if (repair.isOpen()) {
                // A repair without a run waits for the current one, and progresses with it.
                Repair working = current != null && scheduler.findRun(repair.id()) == null ? current : repair;
                RepairProgress progress = getProgress(progressByRepair, repair, now);
                for (ControlMessage.Leader leader : groups.getLeaders()) {
                    progress.recordLeader(
                            GroupReports.describeGroup(NodeIds.getGroup(leader.nodeId())), leader.term(), now);
                }
                progress.recordWork(measureProgress(working), countSweptFields(working), now);
            } else {
                progressByRepair.remove(repair.id());
            }
        }
    }

    private long countSweptFields(Repair repair) {
        return repair.state() instanceof Repair.Committed commit
                ? streamFinishReports(commit)
                        .mapToLong(FinishReport::changedFields)
                        .sum()
                : 0;
    }

    private long measureProgress(Repair repair) {
        RunControl run = scheduler.findRun(repair.id());
        if (repair.state() instanceof Repair.Committed commit) {
            RepairProgress progress = getProgress(progressByRepair, repair, node.getMonotonicMillis());
            long sum = 0;
            for (int group = 0; group < groups.getGroupCount(); group++) {
                ControlMessage.GroupReport report = groups.findReport(group);
                if (report != null && report.finish().epoch() == commit.epoch()) {
                    sum += progress.subtractFirstReport(
                            group, report.finish().activity().progress());
                }
            }
            return sum;
        }
        return run == null ? 0 : run.getProgress();
    }

    RepairStatus createStatus(Repair repair) {
        RepairStatus status = RepairStatus.of(repair);
        if (repair.state() instanceof Repair.Done done) {
            return new RepairStatus(
                    repair,
                    status.phase(),
                    describeReapplicationWaits(done.commit().epoch()),
                    status.counts()
                            .plusFindings(
                                    Finding.Kind.LOST_REPLAYS,
                                    groups.streamReports()
                                            .filter(report -> report.finish()
                                                    .lostReplayEpochs()
                                                    .contains(done.commit().epoch()))
                                            .count()),
                    status.changedFields(),
                    status.sweptFields());
        }
        RunControl run = scheduler.findRun(repair.id());
        if (repair.state() instanceof Repair.Committed) {
            status = new RepairStatus(
                    repair,
                    status.phase(),
                    List.of(),
                    status.counts(),
                    status.changedFields(),
                    countSweptFields(repair));
        } else if (run != null && repair.isUncommitted()) {
            Phase phase = repair.state() instanceof Repair.Unapplied
                    ? status.phase()
                    : switch (run.getPhase()) {
                        case TRACE, TRACE_AND_STAGE -> Phase.TRACING;
                        case STAGE -> Phase.STAGING;
                        case DRAIN, FENCE, PREPARE -> Phase.FENCING;
                    };
            TraceCounts counts = phase == Phase.PLANNED ? status.counts() : run.getCounts();
            // Such a plan may list requests that another process could run.
            List<String> waits = phase == Phase.PLANNED ? run.describeDeploymentWaits() : List.of();
            status = new RepairStatus(
                    repair,
                    phase,
                    waits,
                    counts,
                    counts.dirtyFields(),
                    0,
                    phase == Phase.PLANNED ? null : run.findReplayProgress(),
                    run.getReplayLag());
        }
        RepairProgress progress = progressByRepair.get(repair.id());
        long now = node.getMonotonicMillis();
        if (progress == null || !progress.isBlocked(now) || (status.phase() == Phase.PLANNED && isIdle(run))) {
            return status;
        }
        List<String> unstableGroups = progress.listUnstableGroups(now);
        return status.withBlockedOn(unstableGroups.isEmpty() ? describeWaits(repair, run) : unstableGroups);
    }

    /** Returns whether a plan with {@code run} waits neither for its own round nor for the current repair. */
    private boolean isIdle(@Nullable RunControl run) {
        return run != null ? !run.isRoundRunning() : state.findCurrent() == null;
    }

    /** Names what the groups wait for that have lost the done repair of {@code epoch}, and apply it again. */
    private List<String> describeReapplicationWaits(int epoch) {
        List<String> names = new ArrayList<>();
        for (int group = 0; group < groups.getGroupCount(); group++) {
            ControlMessage.GroupReport report = groups.findReport(group);
            FinishReport finish = report == null ? null : report.finish();
            if (finish != null && (finish.epoch() < epoch || (finish.epoch() == epoch && finish.hasUnfinishedWork()))) {
                List<String> waitingFor = finish.activity().waitingFor();
                names.addAll(waitingFor.isEmpty() ? List.of(GroupReports.describeGroup(group)) : waitingFor);
            }
        }
        return names;
    }

    private List<String> describeWaits(Repair repair, @Nullable RunControl run) {
        if (scheduler.isProposing()) {
            return List.of(Coordinator.METADATA_GROUP_NAME);
        }
        if (run != null) {
            return run.describeWaits();
        }
        if (state.getLayout().getState().isHandingOver()) {
            return List.of("the layout change");
        }
        Repair current = state.findCurrent();
        if (current != null && current.id() != repair.id()) {
            return List.of("repair " + current.id());
        }
        List<String> names = new ArrayList<>(groups.describeSilentGroups());
        if (repair.state() instanceof Repair.Committed commit) {
            streamFinishReports(commit)
                    .forEach(report -> names.addAll(report.activity().waitingFor()));
            if (!names.isEmpty() && state.getPolicies().getPolicy().holdsCompensators()) {
                names.add("release-effects (if a compensator is due)");
            }
        }
        if (names.isEmpty()) {
            names.addAll(groups.describeGroups(group -> {
                ControlMessage.GroupReport report = groups.findReport(group);
                return report == null || report.finish().epoch() != state.getEpoch();
            }));
        }
        return names.isEmpty() ? List.of("earlier plans") : names;
    }

    private Stream<FinishReport> streamFinishReports(Repair.Committed commit) {
        return groups.streamReports()
                .map(ControlMessage.GroupReport::finish)
                .filter(report -> report.epoch() == commit.epoch());
    }
}
