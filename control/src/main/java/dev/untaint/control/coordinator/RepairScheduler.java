package dev.untaint.control.coordinator;

import dev.untaint.model.id.Stamp;
import dev.untaint.model.record.Cause;
import dev.untaint.model.repair.Confirmation;
import dev.untaint.model.repair.EngineSetup;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.ControlMessage.FinishReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Drives the repairs for one term of the coordinator: which have a run, and when one commits, finishes or is refused.
 * It has at most one command of its own in the log, and changes no run meanwhile. So an attempt whose commit record may
 * be in the log is never aborted.
 */
final class RepairScheduler {
    /** Each run holds its closure in the memory of every group's leader. Other plans are traced again on demand. */
    private static final int MAX_PLAN_RUNS = 3;
    /** While a containment cannot be traced, a plan keeps its run only for this long after it was looked at. */
    private static final long CONTENDED_PLAN_MILLIS = 30_000;

    /** A heartbeat can be older than a task's result, so a run that starts again may soon look obsolete too. */
    private static final long MIN_RUN_MILLIS = 5_000;

    private final CoordinatorTerm term;
    private final MetadataState state;
    private final GroupReports groups;
    private final PinControl pins;
    private final Reapplication reapplication;
    private final ContainmentRuns containmentRuns;
    private final DeploymentCheck deployments;
    private final Map<Long, RunControl> runs = new TreeMap<>();

    /** When plans were last looked at, by id, the most recent last. */
    private final LinkedHashMap<Long, Long> planAccessMillis = new LinkedHashMap<>();

    /** The removals whose tracer has found that they reach into a corrected history. */
    private final Set<Long> engineRemovalIds = new HashSet<>();

    /** The repairs that have had a run in this term. A run that this coordinator has ended must not continue. */
    private final Set<Long> startedIds = new HashSet<>();

    private List<Long> selectedIds = List.of();
    private boolean proposing;

    /** The plans that the groups have traced for an earlier coordinator are selected. */
    private boolean hasInheritedPlans;

    RepairScheduler(CoordinatorTerm term, ContainmentRuns containmentRuns, DeploymentCheck deployments) {
        this.deployments = deployments;
        this.containmentRuns = containmentRuns;
        this.term = term;
        state = term.state;
        groups = term.groups;
        pins = new PinControl(state, groups);
        reapplication = new Reapplication(term);
    }

    Collection<RunControl> getRuns() {
        return runs.values();
    }

    @Nullable RunControl findRun(long repairId) {
        return runs.get(repairId);
    }

    /** Returns whether a repair is being applied, or a plan traced for the first time. */
    boolean isWorking() {
        return state.findCurrent() != null || runs.values().stream().anyMatch(run -> run.getCompleteCounts() == null);
    }

    boolean isProposing() {
        return proposing;
    }

    void keepPlanTraced(long repairId) {
        planAccessMillis.putLast(repairId, term.node.getMonotonicMillis());
        if (planAccessMillis.size() > MAX_PLAN_RUNS) {
            planAccessMillis.pollFirstEntry();
        }
    }

    /** Returns whether the repair has a run, or is about to get one. */
    boolean needsRun(long repairId) {
        return selectedIds.contains(repairId);
    }

    /** Returns the repairs for which the groups keep their tracers, even without a run. */
    List<Long> listTracedIds() {
        if (state.getLayout().getState().isHandingOver()) {
            return List.of();
        }
        return state.getRepairs().stream()
                .filter(repair -> repair.isUncommitted() && (!hasInheritedPlans || needsRun(repair.id())))
                .map(Repair::id)
                .toList();
    }

    void reconcile() {
        if (proposing) {
            return;
        }
        if (state.getLayout().getState().isHandingOver()) {
            runs.clear(); // Records change their group or their shard, so every closure is traced again.
            return;
        }
        Repair current = state.findCurrent();
        if (current != null && current.state() instanceof Repair.Committed commit) {
            runs.clear();
            finishRepair(current, commit);
            return;
        }
        MetadataCommand pinCommand = pins.findCommand();
        if (pinCommand != null) {
            proposeCommand(pinCommand);
            return;
        }
        if (state.getRepairs().stream().anyMatch(Repair::isUncommitted)) {
            Set<Cause.DeclaredType> types =
                    deployments.listDeclaredTypes(state.getDeclaredTypes(), term.node.getMonotonicMillis());
            if (!types.equals(Set.copyOf(state.getDeclaredTypes()))) {
                proposeCommand(new MetadataCommand.SetDeclaredTypes(List.copyOf(types)));
                return;
            }
        }
        MetadataCommand creation = reapplication.pollCommand();
        if (creation != null) {
            proposeCommand(creation);
            return;
        }
        selectRuns(current);
        for (Repair repair : state.getRepairs()) {
            RunControl run = runs.get(repair.id());
            if (repair.state() instanceof Repair.Unapplied
                    && term.getClusterMillis() - repair.createdMillis() > RepairStatus.PLAN_LIFETIME_MILLIS) {
                proposeCommand(new MetadataCommand.Cancel(repair.id(), "the plan was not applied within 7 days"));
            } else if (run != null) {
                advanceRun(repair, run, current != null && repair.id() == current.id());
            }
            if (proposing) {
                return;
            }
        }
    }

    private void inheritPlans() {
        hasInheritedPlans = true;
        List<Long> tracedIds = groups.streamReports()
                .flatMap(report -> report.runs().stream())
                .map(ControlMessage.RunReport::repairId)
                .toList();
        state.getRepairs().stream()
                .filter(repair -> repair.state() instanceof Repair.Unapplied && tracedIds.contains(repair.id()))
                .forEach(repair -> keepPlanTraced(repair.id()));
    }

    private void selectRuns(@Nullable Repair current) {
        if (!hasInheritedPlans && groups.allMatch(_ -> true)) {
            inheritPlans();
        }
        if (containmentRuns.hasError()) {
            long nowMillis = term.node.getMonotonicMillis();
            planAccessMillis.values().removeIf(accessMillis -> nowMillis - accessMillis > CONTENDED_PLAN_MILLIS);
        }
        List<Repair> selected = new ArrayList<>(state.getRepairs().stream()
                .filter(repair -> repair.state() instanceof Repair.Unapplied)
                .filter(repair -> repair.plan() == null || planAccessMillis.containsKey(repair.id()))
                .sorted(Comparator.comparing(repair -> repair.plan() != null))
                .limit(MAX_PLAN_RUNS)
                .toList());
        if (current != null) {
            selected.add(current);
        }
        List<ControlMessage.Leader> leaders = groups.getLeaders();
        int epoch = state.getEpoch();
        selectedIds = selected.stream().map(Repair::id).toList();
        selected.removeIf(repair -> !pins.arePinsDecided(repair));
        runs.keySet()
                .retainAll(selected.stream()
                        .filter(this::hasRunWithCurrentPins)
                        .map(Repair::id)
                        .toList());
        engineRemovalIds.retainAll(selectedIds);
        runs.values()
                .removeIf(run -> precedesLoss(run.getSetup())
                        || !run.tryFollowLeaders(leaders, term.node.getMonotonicMillis(), term::createStamp)
                        || !run.getSetup().declaredTypes().equals(state.getDeclaredTypes())
                        || run.getSetup().epoch() != epoch + 1
                        || (run.getPhase() != ControlMessage.RunPhase.TRACE
                                && (current == null
                                        || current.id() != run.getSetup().repairId())));
        if (!groups.allMatch(report -> report.finish().epoch() == epoch)) {
            return;
        }
        EarlierRepairs earlier = state.getEarlierRepairs();
        for (Repair repair : selected) {
            if (!runs.containsKey(repair.id())) {
                startRun(
                        new ControlMessage.RunSetup(
                                repair.id(),
                                epoch + 1,
                                repair.selector(),
                                repair.getRetainedFromMillis(term.node.retentionMillis()),
                                leaders,
                                null,
                                earlier.listPins(repair),
                                state.getDeclaredTypes(),
                                repair.kind().replays() || engineRemovalIds.contains(repair.id())
                                        ? earlier.createEngineSetup(
                                                repair, groups.listLostEpochs(), groups.getLossMillis())
                                        : null),
                        current != null && repair.id() == current.id());
            }
        }
    }

    /** Continues the run of an earlier coordinator, if there is one. Does nothing until the groups have told that. */
    private void startRun(ControlMessage.RunSetup setup, boolean applying) {
        boolean mayContinue = setup.isRecoverable() && !startedIds.contains(setup.repairId());
        if (mayContinue && !InheritedRun.isReported(term, setup.repairId())) {
            return;
        }
        startedIds.add(setup.repairId());
        long nowMillis = term.node.getMonotonicMillis();
        InheritedRun inherited = mayContinue ? InheritedRun.find(term, setup, applying) : null;
        if (inherited != null) {
            var run = new RunControl(inherited.id(), setup, groups, applying, nowMillis, term::getClusterMillis);
            run.continueRun(inherited, nowMillis);
            if (run.tryFollowLeaders(setup.leaders(), nowMillis, term::createStamp)) {
                runs.put(setup.repairId(), run);
                return;
            }
        }
        runs.put(
                setup.repairId(),
                new RunControl(term.createStamp(), setup, groups, applying, nowMillis, term::getClusterMillis));
    }

    /** A successor could not continue such a run, since the survivors' messages name records that it has lost. */
    private boolean precedesLoss(ControlMessage.RunSetup setup) {
        EngineSetup engine = setup.engine();
        return engine != null && engine.lossMillis() < groups.getLossMillis();
    }

    private boolean hasRunWithCurrentPins(Repair repair) {
        RunControl run = runs.get(repair.id());
        return run != null
                && run.getSetup().pins().equals(state.getEarlierRepairs().listPins(repair));
    }

    private void advanceRun(Repair repair, RunControl run, boolean applying) {
        if (!run.getRefusal().isEmpty()) {
            if (run.getRefusal().equals(EngineSetup.NEEDED_TEXT) && engineRemovalIds.add(repair.id())) {
                runs.remove(repair.id());
            } else if (run.getRefusal().contains(MemoryBudget.CONTENTION_TEXT)
                    && containmentRuns.yieldMemory(repair.id())) {
                runs.remove(repair.id());
            } else {
                proposeCommand(new MetadataCommand.Cancel(repair.id(), run.getRefusal()));
            }
            return;
        }
        DeploymentCheck.Result deployment = deployments.checkStops(run.listCodeStops());
        if (deployment.isObsolete() && term.node.getMonotonicMillis() - run.getStartMillis() >= MIN_RUN_MILLIS) {
            runs.remove(repair.id());
            return;
        }
        run.setDeployment(deployment);
        if (run.findPreparedAttempt() == null) {
            run.advance(applying, term.node.getMonotonicMillis(), term::createStamp);
        }
        TraceCounts counts = run.getCompleteCounts();
        Stamp attempt = run.findPreparedAttempt();
        if (counts == null) {
            return;
        }
        String objection = repair.state() instanceof Repair.Queued queued && run.isCountedAfterApply()
                ? describeUnapproved(queued, counts, run.countCertainMembers(counts))
                : "";
        Repair.Plan plan = repair.plan();
        if (plan == null) {
            if (!applying) {
                keepPlanTraced(repair.id());
            }
            // The creation time is that of the later of two clocks, so it can be ahead of the cluster time.
            long durationMillis = Math.max(0, term.getClusterMillis() - repair.createdMillis());
            proposeCommand(new MetadataCommand.RecordPlan(
                    repair.id(), new Repair.Plan(counts, durationMillis, null, run.getOldestMemberMillis())));
        } else if (repair.state() instanceof Repair.Unapplied && !counts.equals(plan.getLatestCounts())) {
            proposeCommand(new MetadataCommand.RecordPlan(repair.id(), plan.withLaterCounts(counts)));
        } else if (!objection.isEmpty()) {
            term.propose(new MetadataCommand.RecordPlan(repair.id(), plan.withLaterCounts(counts)), _ -> {});
            proposeCommand(new MetadataCommand.Suspend(repair.id(), "stopped before the commit: " + objection));
            keepPlanTraced(repair.id());
        } else if (attempt != null) {
            proposeCommand(new MetadataCommand.Commit(
                    repair.id(),
                    new Repair.Committed(
                            run.getSetup().epoch(),
                            attempt,
                            counts,
                            false,
                            repair.state() instanceof Repair.Queued queued && queued.releasesHeld())));
        }
    }

    /** Returns what {@code counts} have beyond the operator's approval, or an empty string. */
    private static String describeUnapproved(Repair.Queued queued, TraceCounts counts, long memberCount) {
        if (memberCount > queued.maxTaintedRequests()) {
            return "the closure has " + memberCount + " requests, and at most " + queued.maxTaintedRequests()
                    + " were approved";
        } else if (counts.getRerunRequests() > queued.maxRerunRequests()) {
            return "the replay reruns " + counts.getRerunRequests() + " requests, and at most "
                    + queued.maxRerunRequests() + " were approved";
        } else if (queued.releasesHeld() && Confirmation.mayRepeatLostRelease(counts)) {
            return "release_held is refused: " + Confirmation.LOST_RELEASE_TEXT;
        }
        return Confirmation.listMissing(counts, queued.confirmations()).stream()
                .map(missing -> missing.describeCases(counts) + ", which requires " + missing.getApiName())
                .collect(Collectors.joining("; "));
    }

    private void finishRepair(Repair repair, Repair.Committed commit) {
        if (!groups.allMatch(report ->
                report.finish().epoch() == commit.epoch() && report.finish().settled())) {
            return;
        }
        List<FinishReport> reports =
                groups.streamReports().map(ControlMessage.GroupReport::finish).toList();
        Repair.Settlement settlement = Objects.requireNonNullElseGet(
                commit.settlement(),
                () -> new Repair.Settlement(
                        reports.stream()
                                .mapToLong(FinishReport::longestHoldMillis)
                                .max()
                                .orElse(0),
                        term.getClusterMillis()));
        if (reports.stream().allMatch(report -> report.activity().waitingFor().isEmpty())) {
            long changedFields =
                    reports.stream().mapToLong(FinishReport::changedFields).sum();
            proposeCommand(new MetadataCommand.Finish(
                    repair.id(),
                    new Repair.Done(commit, changedFields, settlement.longestHoldMillis(), settlement.doneMillis())));
        } else if (commit.settlement() == null) {
            proposeCommand(new MetadataCommand.Settle(repair.id(), settlement));
        }
    }

    private void proposeCommand(MetadataCommand command) {
        proposing = true;
        term.propose(command, _ -> proposing = false);
    }
}
