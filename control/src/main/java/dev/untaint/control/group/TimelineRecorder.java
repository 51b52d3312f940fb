package dev.untaint.control.group;

import dev.untaint.control.group.RepairTimeline.Step;
import dev.untaint.model.repair.TraceCounts;
import dev.untaint.protocol.environment.LogNodeContext;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.ControlMessage.RunDirective;
import dev.untaint.protocol.message.ControlMessage.RunPhase;
import dev.untaint.protocol.message.StreamSummary;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@link RepairTimeline}s of the latest repairs that this replica has worked on as a leader. It only observes
 * the state from which each report is made, and decides nothing. It runs on the owner thread, outlasts terms, and is
 * lost in a crash.
 */
final class TimelineRecorder {
    private static final int MAX_REPAIRS = 4;

    /** Beyond this, a repair keeps its first phases and its last. */
    private static final int MAX_PHASES = 64;

    private final LogNodeContext node;
    private final GroupState state;
    private final NavigableMap<Long, List<PhaseRecorder>> phasesByRepair = new TreeMap<>();
    private int observedEpoch;
    private @Nullable PhaseRecorder commitPhase;
    private @Nullable PhaseRecorder finishPhase;

    TimelineRecorder(LogNodeContext node, GroupState state) {
        this.node = node;
        this.state = state;
    }

    List<RepairTimeline> listTimelines() {
        List<RepairTimeline> timelines = new ArrayList<>();
        phasesByRepair.forEach((repairId, phases) -> timelines.add(new RepairTimeline(
                repairId, phases.stream().map(PhaseRecorder::createPhase).toList())));
        return timelines;
    }

    /** Takes the times of the round that {@code run} is about to leave. */
    void recordTimes(TraceRun run, Object times) {
        if (isRecorded(run)) {
            enterPhase(run).setTimes(times);
        }
    }

    void recordRun(TraceRun run, ControlMessage.RunReport report, Collection<ShardSession> sessions) {
        if (!isRecorded(run)) {
            return;
        }
        PhaseRecorder phase = enterPhase(run);
        RunDirective directive = run.getDirective();
        if (directive.phase() == RunPhase.PREPARE) {
            commitPhase = phase;
            phase.recordStep(Step.PREPARED, null, state.getPrepared() != null, 0);
            return;
        }
        TraceCounts counts = report.counts();
        if (directive.round() == 1) {
            phase.recordCount(Step.MARKED_SEARCH, counts.markedRequests());
            phase.recordCount(Step.FIELDS_FOUND, counts.dirtyFields());
        }
        ControlMessage.EngineDirective engine = directive.engine();
        if (engine != null && directive.phase() != RunPhase.DRAIN) {
            phase.recordCount(Step.RERUNS_FOUND, counts.getRerunRequests());
            phase.recordCount(Step.LAST_PASS_STARTED, engine.decision().sequence() + 1);
        }
        if (directive.phase() != RunPhase.DRAIN) {
            phase.recordStep(Step.TRACED, null, run.isRoundStarted() && run.isSettled(), counts.dirtyFields());
        }
        phase.recordStep(Step.SETTLED, null, report.settledRound() > 0, counts.dirtyFields());
        for (ShardSession session : sessions) {
            recordShard(phase, run, session);
        }
    }

    /** Observes the repair of the group's epoch, from its commit until {@code report} awaits no shard. */
    void recordFinish(ControlMessage.FinishReport report, Collection<ShardSession> sessions) {
        boolean isFinished = report.activity().waitingFor().isEmpty();
        if (report.epoch() != observedEpoch) {
            observedEpoch = report.epoch();
            startFinishPhase(isFinished);
        }
        PhaseRecorder phase = finishPhase;
        if (phase == null) {
            return;
        }
        phase.setTime(node.getMonotonicMillis());
        for (ShardSession session : sessions) {
            StreamSummary summary = session.getStream().getState().summary();
            boolean isActivated = summary.epoch() >= observedEpoch;
            boolean isSwept = summary.finishedEpoch() >= observedEpoch;
            phase.recordStep(Step.ACTIVATED, session, isActivated, 0);
            phase.recordStep(
                    Step.EFFECTS_RESOLVED, session, isSwept || session.findSettlement(observedEpoch) != null, 0);
            phase.recordStep(Step.SWEPT, session, isSwept, isActivated ? summary.changedFields() : 0);
        }
        finishPhase = isFinished ? null : phase;
    }

    private void startFinishPhase(boolean isFinished) {
        PreparedRepair committed = state.findCommitted(observedEpoch);
        finishPhase = null;
        if (committed != null && (commitPhase != null || !isFinished)) {
            if (commitPhase != null) {
                commitPhase.setTime(node.getMonotonicMillis());
                commitPhase.recordStep(Step.COMMITTED, null, true, 0);
            }
            finishPhase = enterPhase(
                    committed.closure().repairId(), RepairTimeline.FINISH_PHASE, RepairTimeline.FINISH_PHASE, 0);
        }
        commitPhase = null;
    }

    private static void recordShard(PhaseRecorder phase, TraceRun run, ShardSession session) {
        RunDirective directive = run.getDirective();
        if (directive.phase() == RunPhase.DRAIN) {
            phase.recordStep(Step.DRAINED, session, !run.awaitsShard(session), 0);
            return;
        }
        if (directive.attempt() != null) {
            phase.recordStep(Step.FENCED, session, run.isReadyForRound(session), 0);
        } else if (directive.engine() != null) {
            phase.recordStep(Step.CUT, session, run.isReadyForRound(session), 0);
        }
        if (directive.engine() != null) {
            phase.recordStep(Step.EXECUTED, session, !run.awaitsShard(session), 0);
        }
        if (directive.phase() == RunPhase.STAGE) {
            phase.recordStep(Step.PROBED, session, run.isRoundStarted() && run.isProbed(session), 0);
        }
        ShardFeed feed = session.getFeed();
        if (run.isStaging() && directive.phase() != RunPhase.TRACE_AND_STAGE && feed != null) {
            phase.recordStep(Step.STAGED, session, session.hasWholeFeed(), feed.getByteCount());
        }
    }

    /** Containments and the refreshes of plans are not recorded. */
    static boolean isRecorded(TraceRun run) {
        return run.findScope() == null && !isPlanRefresh(run.getDirective());
    }

    /** An engine's recovery starts a new round, so a replay's first complete round can have any number. */
    static boolean isPlanRefresh(RunDirective directive) {
        ControlMessage.EngineDirective engine = directive.engine();
        return directive.phase() == RunPhase.TRACE
                && directive.round() > 1
                && (engine == null || engine.completeRound() > 0);
    }

    private PhaseRecorder enterPhase(TraceRun run) {
        RunDirective directive = run.getDirective();
        String name = directive.phase().name();
        String key = directive.id().term() + "." + directive.id().sequence() + "/" + directive.round() + "/" + name;
        return enterPhase(run.getRepairId(), key, name, directive.round());
    }

    private PhaseRecorder enterPhase(long repairId, String key, String name, long round) {
        long nowMillis = node.getMonotonicMillis();
        if (phasesByRepair.size() == MAX_REPAIRS && !phasesByRepair.containsKey(repairId)) {
            phasesByRepair.pollFirstEntry();
        }
        List<PhaseRecorder> phases = phasesByRepair.computeIfAbsent(repairId, _ -> new ArrayList<>());
        if (phases.isEmpty() || !phases.getLast().key.equals(key)) {
            if (phases.size() == MAX_PHASES) {
                phases.remove(MAX_PHASES / 2);
            }
            phases.add(new PhaseRecorder(key, name, round, nowMillis));
        }
        phases.getLast().setTime(nowMillis);
        return phases.getLast();
    }
}
