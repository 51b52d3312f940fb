package dev.untaint.control.coordinator;

import dev.untaint.model.id.Timestamps;
import dev.untaint.model.repair.ReplayLag;
import dev.untaint.model.repair.ReplayProgress;
import dev.untaint.model.replay.PassDecision;
import dev.untaint.model.replay.PassState;
import dev.untaint.model.replay.StepOrder;
import dev.untaint.model.step.CodeStop;
import dev.untaint.protocol.message.ControlMessage;
import dev.untaint.protocol.message.ControlMessage.EngineReport;
import dev.untaint.protocol.message.ControlMessage.RunReport;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link RunControl} adds for the replay engine: the cut of each round, the passes within it, and how far
 * they have got. It is not durable.
 */
final class ReplayControl {
    /** A plan covers the requests that have ended before its creation, also on a shard whose clock is ahead. */
    private static final long FIRST_CUT_MARGIN_MILLIS = 10;

    /** An unfinished request whose stop is younger than this is expected to end by the next round. */
    private static final long RUNNING_REQUEST_MILLIS = 1_000;

    final Convergence convergence;
    private final int liveEpoch;
    private PassDecision decision = PassDecision.NONE;
    private long cutTimestamp;
    private long cutoverRound;

    /** The time of the last complete round's cut, or 0. */
    private long completeMillis;

    /** The time of the stop that the running pass has removed first, or {@link Long#MAX_VALUE}. */
    private long stopMillis = Long.MAX_VALUE;

    ReplayControl(int liveEpoch, long clusterMillis) {
        this.liveEpoch = liveEpoch;
        convergence = new Convergence(clusterMillis);
        cutTimestamp = Timestamps.createFirst(clusterMillis + FIRST_CUT_MARGIN_MILLIS);
    }

    ControlMessage.EngineDirective createDirective(ControlMessage.EngineSet engines, long completeRound) {
        return new ControlMessage.EngineDirective(
                cutTimestamp, decision, convergence.getWindow(), completeRound, engines);
    }

    /**
     * A shard's timestamps are ahead of the time after a restart, so the cut also follows {@code reports}. It leaves a
     * free millisecond, in which the replacements of aborted children end their sleeps.
     */
    void moveCut(long clusterMillis, List<RunReport> reports) {
        long lastMillis = Timestamps.getTimeMillis(findLaterTimestamp(clusterMillis, reports) - 1);
        cutTimestamp = Math.max(cutTimestamp + 1, Timestamps.createFirst(lastMillis + 2));
    }

    /** Returns a timestamp after {@code clusterMillis}, and after all that the shards have reported. */
    static long findLaterTimestamp(long clusterMillis, List<RunReport> reports) {
        return reports.stream()
                .mapToLong(report -> report.maxTimestamp() + 1)
                .reduce(Timestamps.createFirst(clusterMillis + 1), Math::max);
    }

    /** The cut must move afterwards. */
    void continueRun(InheritedRun run) {
        cutTimestamp = run.cutTimestamp();
        decision = run.decision();
    }

    /** Returns whether a group still waits for its shards to make the round's cut. */
    boolean awaitsCut(List<RunReport> reports) {
        return streamEngineReports(reports).anyMatch(report -> report.cutTimestamp() != cutTimestamp);
    }

    long getCutTimestamp() {
        return cutTimestamp;
    }

    /**
     * Moves the cut past all steps, once in the fenced {@code round}, so that it is the cutover's timestamp. Returns
     * whether it has.
     *
     * @param reports quiescent ones
     */
    boolean tryMoveCutToCutover(long clusterMillis, List<RunReport> reports, long round) {
        if (cutoverRound == round) {
            return false;
        }
        cutoverRound = round;
        moveCut(clusterMillis, reports);
        return true;
    }

    /**
     * Returns whether all engines are idle in {@code round}, and no batch is in transit. Only a batch, a decision, a
     * cut or a round makes an idle engine work again, so the reports need not be simultaneous.
     *
     * @param reports of all groups, in their order
     */
    boolean isQuiescent(List<RunReport> reports, long round) {
        List<EngineReport> engines = streamEngineReports(reports).toList();
        for (int sender = 0; sender < engines.size(); sender++) {
            EngineReport report = engines.get(sender);
            if (report.idleRound() != round
                    || report.decisionSequence() != decision.sequence()
                    || report.cutTimestamp() != cutTimestamp) {
                return false;
            }
            for (int receiver = 0; receiver < engines.size(); receiver++) {
                if (report.sentCounts()[receiver] != engines.get(receiver).receivedCounts()[sender]) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Only for quiescent {@code reports}. Returns null if the round needs no further pass. */
    @Nullable PassDecision findNextDecision(List<RunReport> reports, boolean isFenced) {
        PassState pass = mergePasses(reports);
        return pass.decideNext(decision, isFenced ? StepOrder.MAX : findHorizon(pass.exactUntil()));
    }

    /** Returns whether the next pass would remove a request that is probably about to end. */
    boolean stopsRunningRequest(List<RunReport> reports) {
        return isRecent(mergePasses(reports).exactUntil());
    }

    private static PassState mergePasses(List<RunReport> reports) {
        return streamEngineReports(reports).map(EngineReport::pass).reduce(PassState.NO_STOPS, PassState::merge);
    }

    private boolean isRecent(StepOrder stop) {
        return stop.epoch() == liveEpoch
                && Timestamps.getTimeMillis(cutTimestamp) - Timestamps.getTimeMillis(stop.timestamp())
                        < RUNNING_REQUEST_MILLIS;
    }

    /** Every cut has running requests. Each would take a pass of its own, which the next round would undo. */
    private StepOrder findHorizon(StepOrder firstUnfinishedStop) {
        StepOrder cut = StepOrder.create(liveEpoch, cutTimestamp);
        return isRecent(firstUnfinishedStop)
                ? StepOrder.min(cut, StepOrder.create(liveEpoch, firstUnfinishedStop.timestamp() - 1))
                : cut;
    }

    void setDecision(PassDecision next) {
        decision = next;
    }

    /** Returns whether a round has waited for a failed shard, so that its length says nothing about the traffic. */
    static boolean hasShardFailed(List<RunReport> reports) {
        return streamEngineReports(reports).anyMatch(EngineReport::hasShardFailed);
    }

    static List<CodeStop> listCodeStops(List<RunReport> reports) {
        return streamEngineReports(reports)
                .flatMap(report -> report.codeStops().stream())
                .distinct()
                .toList();
    }

    /** Only for quiescent {@code reports}. {@code hasNextPass} means that a decision follows them. */
    void recordPass(List<RunReport> reports, boolean hasNextPass) {
        StepOrder stop = mergePasses(reports).firstStop();
        if (!hasNextPass) {
            stopMillis = Long.MAX_VALUE;
            completeMillis = Timestamps.getTimeMillis(cutTimestamp);
        } else if (!stop.equals(StepOrder.MAX) && !stop.equals(PassDecision.HOLD_HORIZON)) {
            stopMillis = Timestamps.getTimeMillis(stop.timestamp());
        }
    }

    /** Returns null until an engine has found work. Between two passes the engines are idle, but not at the cut. */
    @Nullable ReplayProgress findProgress(List<RunReport> reports) {
        ReplayProgress merged = mergeProgress(reports);
        return merged == null || merged.reachedMillis() <= stopMillis
                ? merged
                : new ReplayProgress(
                        merged.startMillis(),
                        Math.max(merged.startMillis(), stopMillis),
                        merged.endMillis(),
                        merged.awaitedChain());
    }

    /** Returns the time up to which the history is replayed, or 0 if that is unknown. */
    private long findFrontierMillis(List<RunReport> reports) {
        ReplayProgress progress = findProgress(reports);
        return progress == null ? completeMillis : Math.max(completeMillis, progress.reachedMillis());
    }

    /** {@code isDisturbed} means that the round has waited for a failed shard or a deployment. */
    void recordFrontier(List<RunReport> reports, boolean isDisturbed, long nowMillis) {
        long frontierMillis = findFrontierMillis(reports);
        if (frontierMillis != 0) {
            boolean isReplaying = !isDisturbed && frontierMillis < Timestamps.getTimeMillis(cutTimestamp);
            convergence.recordFrontier(frontierMillis, isReplaying, nowMillis);
        }
    }

    ReplayLag createLag(List<RunReport> reports, long clusterMillis) {
        long frontierMillis = findFrontierMillis(reports);
        return frontierMillis == 0
                ? ReplayLag.NONE
                : new ReplayLag(
                        Math.max(0, clusterMillis - frontierMillis),
                        convergence.isDiverging(),
                        streamThrottlings(reports)
                                .flatMap(throttling -> throttling.throttles().stream())
                                .toList());
    }

    static long sumPreventedRates(List<RunReport> reports) {
        return streamThrottlings(reports)
                .mapToLong(ControlMessage.Throttling::preventedPerSecond)
                .sum();
    }

    private static Stream<ControlMessage.Throttling> streamThrottlings(List<RunReport> reports) {
        return streamEngineReports(reports).map(EngineReport::throttling);
    }

    private static @Nullable ReplayProgress mergeProgress(List<RunReport> reports) {
        return streamEngineReports(reports)
                .map(EngineReport::progress)
                .filter(Objects::nonNull)
                .reduce(ReplayProgress::merge)
                .orElse(null);
    }

    private static Stream<EngineReport> streamEngineReports(List<RunReport> reports) {
        return reports.stream().map(report -> Objects.requireNonNull(report.engine()));
    }
}
