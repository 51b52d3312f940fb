package dev.untaint.control.coordinator;

import dev.untaint.model.id.Timestamps;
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
 * What a {@link RunControl} adds for the replay engine: the cut of each round, the passes within it, and the throttling
 * that makes the rounds converge. It is not durable.
 */
final class ReplayControl {
    /** A plan covers the requests that have ended before its creation, also on a shard whose clock is ahead. */
    private static final long FIRST_CUT_MARGIN_MILLIS = 10;

    /** An unfinished request whose stop is younger than this is expected to end by the next round. */
    private static final long RUNNING_REQUEST_MILLIS = 1_000;

    private static final int MAX_THROTTLE_LEVEL = 4;

    /** A shorter round that one throttle has not shortened consists of commits and round trips. */
    private static final long LONG_ROUND_MILLIS = 1_000;

    /** Consecutive slow rounds that take less than this together may be the result of a pause. */
    private static final long SLOW_MILLIS_PER_LEVEL = 1_500;

    private final int liveEpoch;
    private PassDecision decision = PassDecision.NONE;
    private long cutTimestamp;
    private long cutoverRound;
    private int throttleLevel;
    private long slowMillis;

    /** The current round replays what arrived before the last throttle. */
    private boolean hasUnthrottledBacklog;

    /** The current round has raised the throttle, so the next one has its backlog. */
    private boolean isThrottledEarly;

    ReplayControl(int liveEpoch, long clusterMillis) {
        this.liveEpoch = liveEpoch;
        cutTimestamp = Timestamps.createFirst(clusterMillis + FIRST_CUT_MARGIN_MILLIS);
    }

    ControlMessage.EngineDirective createDirective(long completeRound) {
        return new ControlMessage.EngineDirective(cutTimestamp, decision, throttleLevel, completeRound);
    }

    /** A shard's timestamps are ahead of the time after a restart, so the cut also follows {@code reports}. */
    void moveCut(long clusterMillis, List<RunReport> reports) {
        cutTimestamp = Math.max(cutTimestamp + 1, findLaterTimestamp(clusterMillis, reports));
    }

    /** Returns a timestamp after {@code clusterMillis}, and after all that the shards have reported. */
    static long findLaterTimestamp(long clusterMillis, List<RunReport> reports) {
        return reports.stream()
                .mapToLong(report -> report.maxTimestamp() + 1)
                .reduce(Timestamps.createFirst(clusterMillis + 1), Math::max);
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

    /**
     * Takes the result of a staging round, and returns whether further rounds can be expected to get shorter.
     *
     * @param isSlow it was too long for a fence, and hardly shorter than the one before
     */
    boolean tryConverge(long roundMillis, boolean isSlow) {
        if (isThrottledEarly) {
            isThrottledEarly = false;
            hasUnthrottledBacklog = true;
            slowMillis = 0;
            return true;
        }
        slowMillis = isSlow && !hasUnthrottledBacklog ? slowMillis + roundMillis : 0;
        hasUnthrottledBacklog = false;
        if (slowMillis < SLOW_MILLIS_PER_LEVEL) {
            return true;
        }
        if (throttleLevel >= (roundMillis < LONG_ROUND_MILLIS ? 1 : MAX_THROTTLE_LEVEL)) {
            return false;
        }
        throttleLevel++;
        hasUnthrottledBacklog = true;
        return true;
    }

    /**
     * Raises the throttle as soon as a staging round has outlasted the one before. Rounds that diverge grow
     * geometrically, so a throttle after its end would leave a much longer one.
     */
    void throttleIfOverdue(long elapsedMillis, long previousRoundMillis) {
        if (elapsedMillis > Math.max(previousRoundMillis, SLOW_MILLIS_PER_LEVEL)
                && !hasUnthrottledBacklog
                && !isThrottledEarly
                && throttleLevel < MAX_THROTTLE_LEVEL) {
            throttleLevel++;
            isThrottledEarly = true;
        }
    }

    static @Nullable ReplayProgress mergeProgress(List<RunReport> reports) {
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
