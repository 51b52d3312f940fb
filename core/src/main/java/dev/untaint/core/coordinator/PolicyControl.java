package dev.untaint.core.coordinator;

import dev.untaint.core.message.ControlMessage;
import dev.untaint.core.message.ControlMessage.PolicyReport;
import dev.untaint.core.record.ResubmissionProgress;
import dev.untaint.core.repair.Containment;
import dev.untaint.core.repair.Policy;
import dev.untaint.core.repair.Selector;
import dev.untaint.core.repair.TraceCounts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Drives the {@link Policy} for one term of the coordinator: keeps a run tracing each containment's closure, and ends
 * a resubmission. Owner thread only. It has at most one command of its own in the log, and nothing in it is durable.
 */
public final class PolicyControl {
    /** Every effect in the cluster waits for three rounds. */
    private static final long REFRESH_MILLIS = 100;

    /** A run keeps history from expiring, so it starts again after this long. */
    private static final long MAX_RUN_MILLIS = 86_400_000;

    /** An earlier coordinator, whose clock was ahead, may have let a little more history expire. */
    private static final long MAX_RETENTION_MARGIN_MILLIS = 60_000;

    private static final int MAX_WATCHES = 16;
    private static final long WATCH_AFTER_DONE_MILLIS = 86_400_000;

    private record Run(RunControl control, long startMillis) {}

    private final CoordinatorTerm term;
    private final MetadataState state;
    private final GroupReports groups;

    /** By containment id. */
    private final Map<Long, Run> runs = new TreeMap<>();

    private boolean proposing;

    PolicyControl(CoordinatorTerm term) {
        this.term = term;
        state = term.state;
        groups = term.groups;
    }

    Stream<RunControl> streamRuns() {
        return runs.values().stream().map(Run::control);
    }

    /** Returns the time, at most {@code nowMillis}, from which the runs and the resubmission count the retention. */
    long getPinnedMillis(long nowMillis) {
        Resubmission running = state.getPolicies().findRunning();
        Repair repair = running == null ? null : state.findRepair(running.repairId());
        return runs.values().stream()
                .mapToLong(Run::startMillis)
                .reduce(repair == null ? nowMillis : Math.min(nowMillis, repair.createdMillis()), Math::min);
    }

    void reconcile() {
        reconcileRuns();
        Resubmission running = state.getPolicies().findRunning();
        if (running != null) {
            ResubmissionStatus status = createStatus(running);
            if (status.waitingFor().isEmpty()) {
                proposeCommand(new MetadataCommand.FinishResubmission(running.repairId(), status.progress()));
            }
        }
    }

    private void reconcileRuns() {
        List<Containment> traced = getPolicy().containments().stream()
                .filter(Containment::isTraced)
                .toList();
        runs.keySet().retainAll(traced.stream().map(Containment::id).toList());
        if (traced.isEmpty() || state.getLayout().getState().isHandingOver()) {
            runs.clear();
            return;
        }
        int epoch = state.getEpoch();
        long timeMillis = term.getClusterMillis();
        List<ControlMessage.Leader> leaders = groups.getLeaders();
        runs.values()
                .removeIf(run -> !run.control.getSetup().leaders().equals(leaders)
                        || run.control.getSetup().epoch() != epoch + 1
                        || timeMillis - run.startMillis > MAX_RUN_MILLIS);
        Repair last = state.findLastCommitted();
        if ((last != null && last.isOpen())
                || !groups.allMatch(report -> report.finish().epoch() == epoch)) {
            return;
        }
        for (Containment containment : traced) {
            RunControl run = runs.computeIfAbsent(containment.id(), _ -> startRun(containment, timeMillis)).control;
            if (run.getRefusal().isEmpty()) {
                run.advance(false, term.node.getMonotonicMillis(), term::createStamp);
            } else {
                proposeCommand(new MetadataCommand.RecordUntraced(containment.id(), run.getRefusal()));
            }
        }
    }

    private Run startRun(Containment containment, long timeMillis) {
        long retentionMillis = term.node.retentionMillis();
        long retainedFromMillis =
                timeMillis - retentionMillis + Math.min(retentionMillis / 10, MAX_RETENTION_MARGIN_MILLIS);
        var selector = new Selector(
                containment.principal(),
                Math.max(containment.fromMillis(), retainedFromMillis),
                Long.MAX_VALUE,
                null,
                null);
        var setup = new ControlMessage.RunSetup(
                containment.getRunRepairId(), state.getEpoch() + 1, selector, retainedFromMillis, groups.getLeaders());
        var control = new RunControl(term.createStamp(), setup, groups, false, term.node.getMonotonicMillis());
        control.setRefreshMillis(REFRESH_MILLIS);
        return new Run(control, timeMillis);
    }

    ControlMessage.PolicyDirective createDirective() {
        long doneAfterMillis = term.getClusterMillis() - WATCH_AFTER_DONE_MILLIS;
        List<ControlMessage.Watch> watches = new ArrayList<>();
        for (Repair repair : state.getRepairs()) {
            String principal = repair.selector().principal();
            if (principal != null
                    && (repair.state() instanceof Repair.Done done
                            ? done.doneMillis() > doneAfterMillis
                            : repair.isOpen())) {
                watches.add(new ControlMessage.Watch(
                        repair.id(), principal, repair.selector().toMillis()));
            }
        }
        return new ControlMessage.PolicyDirective(
                getPolicy(), List.copyOf(watches.subList(Math.max(0, watches.size() - MAX_WATCHES), watches.size())));
    }

    public ContainmentStatus getContainmentStatus() {
        List<ContainmentStatus.Entry> entries = new ArrayList<>();
        for (Containment containment : getPolicy().containments()) {
            Run run = runs.get(containment.id());
            TraceCounts counts = run == null ? null : run.control.getCompleteCounts();
            entries.add(new ContainmentStatus.Entry(containment, counts == null ? null : counts.taintedRequests()));
        }
        List<String> waitingFor = describeWaits(PolicyReport::laggingShards);
        if (state.getLayout().getState().isHandingOver()) {
            waitingFor.add("a layout change"); // No group reports a shard that is between two.
        }
        return new ContainmentStatus(
                entries,
                waitingFor,
                streamReports().mapToLong(PolicyReport::heldEffects).sum());
    }

    /** Returns null if the repair has not been resubmitted. */
    public @Nullable ResubmissionStatus findResubmissionStatus(long repairId) {
        Resubmission resubmission = state.getPolicies().findResubmission(repairId);
        return resubmission == null ? null : createStatus(resubmission);
    }

    /** Returns whether the repair's principal is known to have sent a command after the end of the selector. */
    public boolean hasLaterCommands(long repairId) {
        return streamReports().anyMatch(report -> report.activeRepairIds().contains(repairId));
    }

    /** Returns a value that changes when a resubmission may have added to the worklist of the repair. */
    public List<Object> getWorklistVersion(long repairId) {
        Resubmission resubmission = state.getPolicies().findResubmission(repairId);
        return resubmission == null
                ? List.of()
                : List.of(
                        resubmission,
                        streamReports().mapToLong(PolicyReport::worklistEffects).sum());
    }

    public boolean isContained(String principal) {
        return getPolicy().findContainment(principal) != null;
    }

    private ResubmissionStatus createStatus(Resubmission resubmission) {
        if (resubmission.result() != null) {
            return new ResubmissionStatus(resubmission, resubmission.result(), List.of());
        }
        ResubmissionProgress total = streamReports()
                .map(PolicyReport::resubmission)
                .filter(progress -> progress.epoch() == resubmission.epoch())
                .reduce(ResubmissionProgress.createEmpty(resubmission.epoch()), ResubmissionProgress::addCounts);
        return new ResubmissionStatus(resubmission, total, describeWaits(PolicyReport::resubmittingShards));
    }

    /** Names the groups that have not saved the policy, and the shards that the others list. */
    private List<String> describeWaits(Function<PolicyReport, List<String>> listShards) {
        long version = getPolicy().version();
        List<String> names = new ArrayList<>(groups.describeGroups(group -> {
            ControlMessage.GroupReport report = groups.findReport(group);
            return report == null || report.policy().version() < version;
        }));
        streamReports()
                .filter(report -> report.version() >= version)
                .forEach(report -> names.addAll(listShards.apply(report)));
        return names;
    }

    private Stream<PolicyReport> streamReports() {
        return groups.streamReports().map(ControlMessage.GroupReport::policy);
    }

    private Policy getPolicy() {
        return state.getPolicies().getPolicy();
    }

    private void proposeCommand(MetadataCommand command) {
        if (!proposing) {
            proposing = true;
            term.propose(command, _ -> proposing = false);
        }
    }
}
