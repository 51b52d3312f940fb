package dev.untaint.control.coordinator;

import dev.untaint.model.repair.Clearance;
import dev.untaint.model.repair.Containment;
import dev.untaint.model.repair.ContainmentScope;
import dev.untaint.model.repair.EngineSetup;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.protocol.message.ControlMessage;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a run for each set of containments that must be traced, for one term of the coordinator. Owner thread only.
 *
 * <p>The groups clear no effect while a run is missing, so ending one is always safe. A refused run starts again after
 * a backoff, and at once after a commit or a change of a leader.
 */
final class ContainmentRuns {

    /** Keeps the round short for which a clearance waits. */
    private static final long REFRESH_MILLIS = 100;
    /** A run keeps history from expiring, so it starts again after this long. */
    private static final long MAX_RUN_MILLIS = 86_400_000;

    /** No repair has this id. */
    private static final long NO_REPAIR_ID = -1;

    private static final class Trace {
        @Nullable RunControl run;
        /** In cluster time. */
        long startMillis;

        final RefusalBackoff backoff = new RefusalBackoff();

        /** The tracer has found that the closure reaches into a corrected history. */
        boolean needsEngine;

        @Nullable TraceCounts findCounts() {
            return run == null ? null : run.getCompleteCounts();
        }
    }

    private final CoordinatorTerm term;
    private final MetadataState state;
    private final GroupReports groups;
    private final ClearanceControl clearances;
    private final Map<List<Containment>, Trace> traces = new LinkedHashMap<>();

    /** The epoch, leaders, handover state and last accepted loss for which the runs are valid. */
    private List<Object> basis = List.of();
    /** The repair to whose run the traces have yielded their memory. */
    private long priorityRepairId = NO_REPAIR_ID;

    ContainmentRuns(CoordinatorTerm term) {
        this.term = term;
        state = term.state;
        groups = term.groups;
        clearances = new ClearanceControl(term);
    }

    @Nullable Clearance findClearance() {
        return clearances.findClearance();
    }

    Stream<RunControl> streamRuns() {
        return Stream.concat(
                traces.values().stream().flatMap(trace -> Stream.ofNullable(trace.run)),
                Stream.ofNullable(clearances.findJointRun()));
    }

    /** Returns the time, at most {@code nowMillis}, from which the runs count the retention. */
    long getPinnedMillis(long nowMillis) {
        return traces.values().stream()
                .filter(trace -> trace.run != null)
                .mapToLong(trace -> trace.startMillis)
                .reduce(nowMillis, Math::min);
    }

    boolean hasError() {
        return !clearances.getError().isEmpty()
                || traces.values().stream().anyMatch(trace -> !trace.backoff.error.isEmpty());
    }

    /** Returns whether every run that the policy needs has completed a round. */
    boolean isComplete() {
        return listTracedSets().stream()
                .map(traces::get)
                .allMatch(trace -> trace != null && trace.findCounts() != null);
    }

    ContainmentStatus.Entry createEntry(Containment containment) {
        Trace own = traces.get(List.of(containment));
        TraceCounts counts = own == null ? null : own.findCounts();
        String error = traces.entrySet().stream()
                .filter(entry -> entry.getKey().contains(containment))
                .map(entry -> entry.getValue().backoff.error)
                .filter(text -> !text.isEmpty())
                .findFirst()
                .orElse(clearances.getError());
        return new ContainmentStatus.Entry(containment, counts == null ? null : counts.taintedRequests(), error);
    }

    /**
     * Ends all runs for as long as the repair has one, since the repair is what makes their closures small again.
     * Returns false if they have no memory to yield.
     */
    boolean yieldMemory(long repairId) {
        if (traces.isEmpty() || priorityRepairId != NO_REPAIR_ID) {
            return false;
        }
        priorityRepairId = repairId;
        for (Trace trace : traces.values()) {
            trace.run = null;
            trace.backoff.error = "repair " + repairId + " needs the tracers' memory budget";
        }
        return true;
    }

    /** {@code needsRun} tests the id of a repair. */
    void reconcile(LongPredicate needsRun) {
        List<List<Containment>> sets = listTracedSets();
        traces.keySet().retainAll(sets);
        if (!needsRun.test(priorityRepairId)) {
            priorityRepairId = NO_REPAIR_ID;
        }
        if (!sets.isEmpty()) {
            advanceTraces(sets);
        }
        List<RunControl> runs = sets.stream()
                .map(traces::get)
                .filter(trace -> trace.findCounts() != null)
                .flatMap(trace -> Stream.ofNullable(trace.run))
                .toList();
        clearances.reconcile(runs.size() == sets.size() ? runs : List.of());
    }

    private void advanceTraces(List<List<Containment>> sets) {
        int epoch = state.getEpoch();
        boolean handingOver = state.getLayout().getState().isHandingOver();
        followBasis(List.of(epoch, groups.getLeaders(), handingOver, groups.getLossMillis()));
        Repair last = state.findLastCommitted();
        boolean mayStart = !handingOver
                && priorityRepairId == NO_REPAIR_ID
                && (last == null || !last.isOpen())
                && groups.allMatch(report -> report.finish().epoch() == epoch);
        for (List<Containment> set : sets) {
            Trace trace = traces.computeIfAbsent(set, _ -> new Trace());
            if (trace.run != null) {
                advanceRun(trace, trace.run);
            } else if (mayStart && term.node.getMonotonicMillis() >= trace.backoff.retryMillis) {
                trace.run = startRun(set, trace.needsEngine);
                trace.startMillis = term.getClusterMillis();
            }
        }
    }

    private void followBasis(List<Object> next) {
        if (!basis.equals(next)) {
            basis = next;
            for (Trace trace : traces.values()) {
                trace.run = null;
                trace.backoff.retryMillis = Long.MIN_VALUE;
            }
        }
    }

    private void advanceRun(Trace trace, RunControl run) {
        long nowMillis = term.node.getMonotonicMillis();
        if (run.getRefusal().equals(EngineSetup.NEEDED_TEXT)) {
            trace.run = null;
            trace.needsEngine = true;
        } else if (!run.getRefusal().isEmpty()) {
            trace.run = null;
            trace.backoff.recordRefusal(run.getRefusal(), nowMillis);
        } else if (term.getClusterMillis() - trace.startMillis > MAX_RUN_MILLIS) {
            trace.run = null;
        } else {
            run.advance(false, nowMillis, term::createStamp);
            if (run.getCompleteCounts() != null) {
                trace.backoff.reset();
            }
        }
    }

    private RunControl startRun(List<Containment> containments, boolean needsEngine) {
        long[] excludedIds = state.getRepairs().stream()
                .filter(repair -> repair.findCommit() != null)
                .map(repair -> repair.selector().excludedIds())
                .filter(Objects::nonNull)
                .flatMapToLong(Arrays::stream)
                .sorted()
                .toArray();
        long expiredBeforeMillis = groups.streamReports()
                .mapToLong(report -> report.policy().holds().expiredBeforeMillis())
                .reduce(0, Math::max);
        var scope = new ContainmentScope(
                containments, excludedIds, term.node.retentionMillis(), expiredBeforeMillis, groups.getLossMillis());
        EarlierRepairs earlier = state.getEarlierRepairs();
        var setup = new ControlMessage.RunSetup(
                NO_REPAIR_ID,
                state.getEpoch() + 1,
                scope.createSelector(),
                0,
                groups.getLeaders(),
                scope,
                earlier.listPins(null),
                List.of(),
                needsEngine ? earlier.createEngineSetup(null) : null);
        var run = new RunControl(
                term.createStamp(), setup, groups, false, term.node.getMonotonicMillis(), term::getClusterMillis);
        run.setRefreshMillis(REFRESH_MILLIS);
        return run;
    }

    private List<List<Containment>> listTracedSets() {
        return ContainmentScope.listTracedSets(state.getPolicies().getPolicy());
    }
}
