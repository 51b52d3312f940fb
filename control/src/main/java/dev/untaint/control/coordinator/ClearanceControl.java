package dev.untaint.control.coordinator;

import dev.untaint.model.repair.Clearance;
import dev.untaint.model.repair.Clearance.Phase;
import dev.untaint.model.repair.EngineSetup;
import dev.untaint.protocol.message.ControlMessage.GroupReport;
import dev.untaint.protocol.message.ControlMessage.RunSetup;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Directs one {@link Clearance} at a time while a group has pending checks. Owner thread only. Nothing here is durable,
 * and ending a clearance is always safe, since its checks stay pending.
 */
final class ClearanceControl {
    private static final long MIN_INTERVAL_MILLIS = 100;

    private final CoordinatorTerm term;
    private final GroupReports groups;
    private final RefusalBackoff backoff = new RefusalBackoff();

    private List<RunControl> containmentRuns = List.of();
    private @Nullable Clearance clearance;

    /** A tracer cannot remove members, so each clearance with unfinished commands has a new run. */
    private @Nullable RunControl jointRun;

    /** The last joint run has reached into a corrected history, so the replay engine computes the next one. */
    private boolean needsEngine;

    private boolean isTracing;
    private long traceStartMillis;
    private long nextStartMillis = Long.MIN_VALUE;

    ClearanceControl(CoordinatorTerm term) {
        this.term = term;
        groups = term.groups;
    }

    @Nullable Clearance findClearance() {
        return clearance;
    }

    @Nullable RunControl findJointRun() {
        return jointRun;
    }

    /** Returns why the last joint run was refused, or an empty string. */
    String getError() {
        return backoff.error;
    }

    /** {@code runs} is empty unless each containment is traced. Its last element traces all containments. */
    void reconcile(List<RunControl> runs) {
        long nowMillis = term.node.getMonotonicMillis();
        if (!runs.equals(containmentRuns)) {
            containmentRuns = runs;
            backoff.retryMillis = Long.MIN_VALUE;
            endClearance();
        }
        Clearance current = clearance;
        if (current != null
                && groups.allMatch(report -> current.equals(getProgress(report).completed()))) {
            switch (current.phase()) {
                case START -> clearance = new Clearance(current.id(), Phase.LIST);
                case LIST -> clearance = new Clearance(current.id(), Phase.CONFIRM);
                case CONFIRM -> advanceTraces(current, nowMillis);
                case RESPONSE -> endClearance();
            }
        }
        if (groups.streamReports().noneMatch(report -> getProgress(report).hasPendingChecks())) {
            backoff.reset();
        } else if (clearance == null
                && !runs.isEmpty()
                && isPolicyInForce()
                && nowMillis >= Math.max(nextStartMillis, backoff.retryMillis)) {
            clearance = new Clearance(term.createStamp(), Phase.START);
            nextStartMillis = nowMillis + MIN_INTERVAL_MILLIS;
        }
    }

    /** A shard refuses the calls of finished commands only once it knows of the containment. */
    private boolean isPolicyInForce() {
        long version = term.state.getPolicies().getPolicy().version();
        return groups.allMatch(report -> report.policy().version() >= version
                && report.policy().laggingShards().isEmpty());
    }

    private void advanceTraces(Clearance current, long nowMillis) {
        if (!isTracing) {
            isTracing = true;
            traceStartMillis = nowMillis;
            if (groups.streamReports().anyMatch(report -> getProgress(report).hasUnfinishedRequests())) {
                jointRun = createJointRun(current, nowMillis);
            }
        }
        boolean isTraced = true;
        for (RunControl run : containmentRuns) {
            isTraced &= run.requestRoundAfter(traceStartMillis);
        }
        RunControl run = jointRun;
        if (run != null && run.getRefusal().equals(EngineSetup.NEEDED_TEXT)) {
            needsEngine = true;
            endClearance();
            return;
        } else if (run != null && !run.getRefusal().isEmpty()) {
            backoff.recordRefusal("with the unfinished commands, " + run.getRefusal(), nowMillis);
            endClearance();
            return;
        }
        if (run != null && run.getCompleteCounts() == null) {
            run.advance(false, nowMillis, term::createStamp);
            // Joint runs use the tracers' threads for at most half of the time.
            nextStartMillis = Math.max(nextStartMillis, 2 * nowMillis - traceStartMillis);
        }
        if (isTraced && (run == null || run.getCompleteCounts() != null)) {
            clearance = new Clearance(current.id(), Phase.RESPONSE);
        }
    }

    private RunControl createJointRun(Clearance current, long nowMillis) {
        RunSetup setup = containmentRuns.getLast().getSetup().withRepairId(Clearance.RUN_REPAIR_ID);
        if (needsEngine) {
            needsEngine = false;
            setup = setup.withEngine(term.state.getEarlierRepairs().createEngineSetup(null));
        }
        var run = new RunControl(current.id(), setup, groups, false, nowMillis, term::getClusterMillis);
        run.setRefreshMillis(Long.MAX_VALUE);
        return run;
    }

    private void endClearance() {
        clearance = null;
        jointRun = null;
        isTracing = false;
    }

    private static Clearance.Progress getProgress(GroupReport report) {
        return report.policy().holds().clearance();
    }
}
