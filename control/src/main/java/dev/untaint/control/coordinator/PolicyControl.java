package dev.untaint.control.coordinator;

import dev.untaint.analysis.selection.RetentionWindow;
import dev.untaint.model.id.Ids;
import dev.untaint.model.record.ResubmissionProgress;
import dev.untaint.model.repair.Clearance;
import dev.untaint.model.repair.Containment;
import dev.untaint.model.repair.Policy;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.ControlMessage.HoldReport;
import dev.untaint.protocol.message.ControlMessage.PolicyReport;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Drives the {@link Policy} for one term of the coordinator: reports on the containments, and ends
 * a resubmission. Owner thread only. It has at most one command of its own in the log, and nothing in it is durable.
 */
public final class PolicyControl {
    private static final String LAYOUT_CHANGE_NAME = "a layout change";
    private static final int MAX_WATCHES = 16;
    private static final long WATCH_AFTER_DONE_MILLIS = 86_400_000;
    private static final long RETAIN_AFTER_DONE_MILLIS = 86_400_000;

    private final CoordinatorTerm term;
    private final MetadataState state;
    private final GroupReports groups;

    private final ContainmentRuns containmentRuns;
    private boolean proposing;

    PolicyControl(CoordinatorTerm term, ContainmentRuns containmentRuns) {
        this.containmentRuns = containmentRuns;
        this.term = term;
        state = term.state;
        groups = term.groups;
    }

    /** Returns the time from which the retention and the runs need the history. */
    long getRetainedFromMillis(long nowMillis) {
        long retentionMillis = term.node.retentionMillis();
        return state.getRepairs().stream()
                .filter(repair -> keepsContainedHistory(repair, nowMillis))
                .mapToLong(repair -> repair.getRetainedFromMillis(retentionMillis))
                .reduce(containmentRuns.getPinnedMillis(nowMillis) - retentionMillis, Math::min);
    }

    /** The history that only a containment had kept would otherwise expire before the repair can be resubmitted. */
    private boolean keepsContainedHistory(Repair repair, long nowMillis) {
        return repair.retentionMillis() > term.node.retentionMillis()
                && repair.state() instanceof Repair.Done done
                && done.doneMillis() > nowMillis - RETAIN_AFTER_DONE_MILLIS
                && getPolicy().containments().stream()
                        .anyMatch(containment -> containment.createdMillis() <= repair.createdMillis());
    }

    void reconcile() {
        if (getPolicy().containments().stream().anyMatch(containment -> containment.retentionMillis() == 0)) {
            proposeCommand(new MetadataCommand.RecordRetention(term.node.retentionMillis()));
        }
        reconcileReapplicationHold();
        Resubmission running = state.getPolicies().findRunning();
        if (running != null) {
            proposeCommand(new MetadataCommand.FinishResubmission(
                    running.repairId(), ResubmissionProgress.createEmpty(running.epoch())));
        }
    }

    /**
     * A lost replay may have cancelled effects, and requests of any group can read the values that it had corrected.
     */
    private void reconcileReapplicationHold() {
        Policy policy = getPolicy();
        if (!groups.listLostEpochs().isEmpty()) {
            if (!policy.awaitsReapplication() && groups.getLossMillis() > policy.releaseMillis()) {
                proposeCommand(new MetadataCommand.AwaitReapplication(groups.getLossMillis()));
            }
        } else if (policy.awaitsReapplication()
                && groups.allMatch(report -> report.finish().epoch() == state.getEpoch())) {
            proposeCommand(new MetadataCommand.AwaitReapplication(0));
        }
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
                getPolicy(),
                List.copyOf(watches.subList(Math.max(0, watches.size() - MAX_WATCHES), watches.size())),
                containmentRuns.findClearance(),
                new PinControl(state, groups).createCheck(),
                getPolicy().awaitsReapplication()
                        && describeWaits(PolicyReport::laggingShards).isEmpty());
    }

    public ContainmentStatus getContainmentStatus() {
        List<String> waitingFor = describeWaits(PolicyReport::laggingShards);
        Set<String> uncounted =
                new LinkedHashSet<>(describeWaits(report -> report.holds().uncountedShards()));
        uncounted.addAll(groups.describeSilentGroups());
        if (state.getLayout().getState().isHandingOver()) {
            // No group reports a shard that is between two.
            waitingFor.add(LAYOUT_CHANGE_NAME);
            uncounted.add(LAYOUT_CHANGE_NAME);
        }
        List<Containment> containments = getPolicy().containments();
        List<HoldReport> holds = streamReports().map(PolicyReport::holds).toList();
        long lossMillis = groups.getLossMillis();
        long oldestMillis = getOldestMemberMillis();
        long retainedFromMillis = term.node.clusterClock().findMillis().orElse(0) - term.node.retentionMillis();
        return new ContainmentStatus(
                containments.stream().map(containmentRuns::createEntry).toList(),
                waitingFor,
                holds.stream().mapToLong(HoldReport::effectCount).sum(),
                holds.stream().mapToLong(HoldReport::childCount).sum(),
                containments.isEmpty() ? List.of() : List.copyOf(uncounted),
                !containments.isEmpty() && !isTraced(),
                containments.isEmpty() ? List.of() : listBlockingRequestIds(holds),
                oldestMillis < retainedFromMillis ? oldestMillis : null,
                containments.stream().anyMatch(containment -> containment.mayPrecedeLoss(lossMillis))
                        ? lossMillis
                        : null);
    }

    /**
     * Returns the time of the containments' oldest member, or {@link Long#MAX_VALUE}. While they are not traced, it is
     * at most the start of a selector that was created with the oldest containment.
     */
    public long findContainedFromMillis() {
        List<Containment> containments = getPolicy().containments();
        if (containments.isEmpty()) {
            return Long.MAX_VALUE;
        }
        return isTraced()
                ? getOldestMemberMillis()
                : containments.stream()
                        .mapToLong(this::getUntracedStartMillis)
                        .reduce(getOldestMemberMillis(), Math::min);
    }

    /** A change of {@code from} resets {@code createdMillis}, but keeps the earlier search start. */
    private long getUntracedStartMillis(Containment containment) {
        long retentionMillis = containment.getRetentionMillis(term.node.retentionMillis());
        long startMillis =
                RetentionWindow.of(containment.createdMillis(), retentionMillis).defaultStartMillis();
        return containment.inheritedStartMillis() > 0
                ? Math.min(startMillis, containment.getSearchStartMillis(retentionMillis))
                : startMillis;
    }

    private List<Long> listBlockingRequestIds(List<HoldReport> holds) {
        if (holds.stream().noneMatch(HoldReport::hasDependentRequests)) {
            return List.of();
        }
        long maxIdMillis = term.node.clusterClock().findMillis().orElse(0) - HoldReport.MIN_BLOCKING_AGE_MILLIS;
        List<Long> oldestIds = holds.stream()
                .flatMap(report -> report.unfinishedRequestIds().stream())
                .distinct()
                .sorted()
                .limit(Clearance.MAX_REPORTED_IDS)
                .toList();
        List<Long> oldIds = oldestIds.stream()
                .filter(id -> Ids.getTimeMillis(id) <= maxIdMillis)
                .toList();
        return oldIds.isEmpty() && holds.stream().anyMatch(HoldReport::hasOldDependentRequests) ? oldestIds : oldIds;
    }

    private boolean isTraced() {
        return containmentRuns.isComplete() && groups.describeSilentGroups().isEmpty();
    }

    private long getOldestMemberMillis() {
        return streamReports()
                .mapToLong(report -> report.holds().oldestMemberMillis())
                .reduce(Long.MAX_VALUE, Math::min);
    }

    /** Returns whether the repair's principal is known to have sent a command after the end of the selector. */
    public boolean hasLaterCommands(long repairId) {
        return streamReports().anyMatch(report -> report.activeRepairIds().contains(repairId));
    }

    /** Returns a warning for each pin of a service that repairs ignore. */
    public List<String> listPinWarnings() {
        return new PinControl(state, groups).listWarnings();
    }

    public boolean isContained(String principal) {
        return getPolicy().findContainment(principal) != null;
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
