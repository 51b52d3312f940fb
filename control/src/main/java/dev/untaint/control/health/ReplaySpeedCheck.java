package dev.untaint.control.health;

import dev.untaint.protocol.environment.Background;
import dev.untaint.protocol.environment.Background.WorkTimes;
import dev.untaint.protocol.message.HealthMessage.ProbeReply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds out whether a group's leader would set the pace of a replay because its machine gives it little CPU time. It
 * compares the <b>speed</b> of its background threads, which is their CPU time in percent of the time for which they
 * had work, with that of the other leaders. So load that would follow the role moves nothing. Owner thread only.
 *
 * <p>A successor computes the group's part again, with code that is not compiled yet. So a leader is judged only early
 * in the first round, and only if it has led from the start.
 */
final class ReplaySpeedCheck {
    /** A shorter replay is not worth a move. */
    static final long CHECK_INTERVAL_MILLIS = 4_000;

    static final long LAST_CHECK_MILLIS = 20_000;

    /** A leader is starved below this share of the median speed. */
    private static final int STARVED_PERCENT = 60;

    /** A successor's test has less contention than the work, so it must get nearly a whole core. */
    private static final int MIN_SUCCESSOR_PERCENT = 80;

    /** A leader whose threads have work for less of the time keeps up with the others. */
    private static final int BUSY_PERCENT = 70;

    private static final long MIN_MEASURED_MILLIS = 200;
    private static final int MIN_PEER_COUNT = 2;

    private final Background background;
    private final Map<Integer, Integer> speedsByLogId = new HashMap<>();
    private boolean isRunning;
    private long startMillis;
    private WorkTimes startTimes = WorkTimes.NONE;
    private long checkCount;
    private boolean isSuspect;

    ReplaySpeedCheck(Background background) {
        this.background = background;
    }

    /** Takes whether this replica leads the first round of a replay, and has done so from its start. */
    void setRunning(boolean running, long nowMillis) {
        if (running != isRunning) {
            isRunning = running;
            startMillis = nowMillis;
            startTimes = background.getWorkTimes();
            checkCount = 0;
            isSuspect = false;
            speedsByLogId.clear();
        }
    }

    /** Returns the speed since the replay's start, or {@link ProbeReply#UNKNOWN_PERCENT}. */
    int measureSpeedPercent() {
        WorkTimes times = background.getWorkTimes().subtract(startTimes);
        return isRunning && times.elapsedMillis() >= MIN_MEASURED_MILLIS
                ? Math.clamp(100 * times.cpuMillis() / times.elapsedMillis(), 0, 100)
                : ProbeReply.UNKNOWN_PERCENT;
    }

    /** Call it at each tick. Returns whether the other leaders must be asked for their speeds now. */
    boolean tryStartCheck(long nowMillis) {
        long elapsedMillis = nowMillis - startMillis;
        if (!isRunning || elapsedMillis / CHECK_INTERVAL_MILLIS == checkCount) {
            return false;
        }
        checkCount = elapsedMillis / CHECK_INTERVAL_MILLIS;
        isSuspect = checkCount * CHECK_INTERVAL_MILLIS <= LAST_CHECK_MILLIS
                && 100 * background.getWorkTimes().subtract(startTimes).elapsedMillis() >= BUSY_PERCENT * elapsedMillis
                && measureSpeedPercent() < STARVED_PERCENT;
        return isSuspect;
    }

    void onPeerReply(ProbeReply reply) {
        if (reply.replaySpeedPercent() != ProbeReply.UNKNOWN_PERCENT) {
            speedsByLogId.put(reply.logId(), reply.replaySpeedPercent());
        }
    }

    boolean isStarved() {
        if (!isSuspect || speedsByLogId.size() < MIN_PEER_COUNT) {
            return false;
        }
        List<Integer> speeds = speedsByLogId.values().stream().sorted().toList();
        return 100 * measureSpeedPercent() < STARVED_PERCENT * speeds.get((speeds.size() - 1) / 2);
    }

    /** Returns whether a follower that got {@code cpuTestPercent} of a core would be faster than a starved leader. */
    static boolean isFitSuccessor(int cpuTestPercent) {
        return cpuTestPercent >= MIN_SUCCESSOR_PERCENT;
    }
}
