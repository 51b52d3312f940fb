package dev.untaint.control.coordinator;

import dev.untaint.protocol.message.ControlMessage.ThrottleWindow;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Notices that a replay falls behind the live traffic, raises its throttle, and decides when a long round may be fenced
 * nevertheless. The <b>frontier</b> is the time in the history up to which the replay is complete. It is not durable.
 */
final class Convergence {
    private static final int MAX_THROTTLE_LEVEL = 4;

    /** A shorter round that one throttle has not shortened consists of commits and round trips. */
    private static final long LONG_ROUND_MILLIS = 1_000;

    /** Consecutive slow rounds that take less than this together may be the result of a pause. */
    private static final long SLOW_MILLIS_PER_LEVEL = 1_500;

    /** Only a round that is this long, and has outlasted a throttled one, justifies a delay of untainted requests. */
    private static final long MIXED_ROUND_MILLIS = 4_000;

    /** A longer round would not end within the timeout of an attempt. */
    private static final long MAX_FENCED_ROUND_MILLIS = 8_000;

    /** After an attempt that the engines could not finish, commands run for this many times as long. */
    private static final int BACKOFF_FACTOR = 4;

    private static final long SAMPLE_MILLIS = 250;
    private static final long RENEWAL_MILLIS = 1_000;
    private static final long RATE_WINDOW_MILLIS = 8_000;

    /** A round is slow once its frontier has fallen behind the clock for this long. */
    private static final long TREND_MILLIS = 3_000;

    /** The frontier's speed, relative to the clock, says nothing between this and its inverse. */
    private static final double CONVERGING_FACTOR = 0.75;

    /** History that precedes the run by more than this says nothing about the live traffic. */
    private static final long RECENT_HISTORY_MILLIS = 30_000;

    private record Sample(long timeMillis, long frontierMillis) {}

    /** In increasing order of both components. */
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    private final long recentMillis;
    private @Nullable ThrottleWindow window;
    private long sampleMillis = Long.MIN_VALUE / 2;
    private long renewalMillis = Long.MIN_VALUE / 2;
    private long renewedProgress;
    private long backoffEndMillis = Long.MIN_VALUE;
    private int throttleLevel;
    private boolean includesMixed;
    private long slowMillis;
    private boolean isFrontierSlow;
    private boolean isFrontierFast;
    private boolean areRoundsSlow;

    /** The current round replays what arrived before the last throttle. */
    private boolean hasUnthrottledBacklog;

    /** The current round has raised the throttle, so the next one has its backlog. */
    private boolean isThrottledEarly;

    /** {@code startMillis} is the cluster time at which the run starts. */
    Convergence(long startMillis) {
        recentMillis = startMillis - RECENT_HISTORY_MILLIS;
    }

    int getThrottleLevel() {
        return throttleLevel;
    }

    /** Returns null until the run throttles. */
    @Nullable ThrottleWindow getWindow() {
        return window;
    }

    boolean isDiverging() {
        return isFrontierSlow || (areRoundsSlow && !isFrontierFast);
    }

    /** {@code isReplaying} means that the frontier is before the round's cut, and that no shard has failed. */
    void recordFrontier(long frontierMillis, boolean isReplaying, long nowMillis) {
        if (nowMillis - sampleMillis < SAMPLE_MILLIS) {
            return;
        }
        sampleMillis = nowMillis;
        // A new pass takes the frontier back.
        samples.removeIf(sample -> sample.frontierMillis > frontierMillis);
        if (samples.isEmpty() || samples.getLast().frontierMillis < frontierMillis) {
            samples.add(new Sample(nowMillis, frontierMillis));
        }
        Sample windowStart = findSample(nowMillis - RATE_WINDOW_MILLIS);
        samples.removeIf(sample -> sample.timeMillis < windowStart.timeMillis);
        Sample start = findSample(nowMillis - TREND_MILLIS);
        long elapsedMillis = nowMillis - start.timeMillis;
        double speed = isReplaying && elapsedMillis >= TREND_MILLIS
                ? (double) (frontierMillis - start.frontierMillis) / elapsedMillis
                : 0;
        isFrontierSlow = speed > 0 && speed < CONVERGING_FACTOR && start.frontierMillis >= recentMillis;
        isFrontierFast = speed > 1 / CONVERGING_FACTOR;
    }

    /** Returns the last sample up to {@code timeMillis}, or else the first. */
    private Sample findSample(long timeMillis) {
        return samples.reversed().stream()
                .filter(sample -> sample.timeMillis <= timeMillis)
                .findFirst()
                .orElse(samples.getFirst());
    }

    /**
     * Call it only for a run that is applied. A throttle expires unless its window is renewed, so it pauses while
     * {@code progress} stays the same.
     */
    void renewThrottle(long progress, long nowMillis) {
        if (isFrontierSlow && throttleLevel == 0) {
            raiseThrottleEarly();
        }
        if (throttleLevel > 0
                && samples.size() > 1
                && progress != renewedProgress
                && nowMillis - renewalMillis >= RENEWAL_MILLIS) {
            renewedProgress = progress;
            renewalMillis = nowMillis;
            window = new ThrottleWindow(
                    samples.getFirst().frontierMillis,
                    samples.getLast().frontierMillis,
                    nowMillis - samples.getFirst().timeMillis,
                    throttleLevel,
                    includesMixed);
        }
    }

    /**
     * Raises the throttle as soon as a staging round has outlasted the one before. Rounds that diverge grow
     * geometrically, so a throttle after its end would leave a much longer one.
     */
    void throttleIfOverdue(long elapsedMillis, long previousRoundMillis) {
        if (elapsedMillis > Math.max(previousRoundMillis, SLOW_MILLIS_PER_LEVEL)) {
            areRoundsSlow = true;
            if (!hasUnthrottledBacklog && !isThrottledEarly && throttleLevel < MAX_THROTTLE_LEVEL) {
                includesMixed |= throttleLevel > 0 && elapsedMillis >= MIXED_ROUND_MILLIS;
                raiseThrottleEarly();
            }
        }
    }

    private void raiseThrottleEarly() {
        throttleLevel++;
        isThrottledEarly = true;
    }

    /**
     * Takes the result of a round without an attempt, and returns whether further ones are likely to get shorter.
     *
     * @param isSlow it was too long for a fence, and hardly shorter than the one before
     */
    boolean tryConverge(long roundMillis, boolean isSlow) {
        areRoundsSlow &= isSlow;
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
        areRoundsSlow = true;
        if (throttleLevel >= (roundMillis < LONG_ROUND_MILLIS ? 1 : MAX_THROTTLE_LEVEL)) {
            return false;
        }
        includesMixed |= throttleLevel > 0 && roundMillis >= MIXED_ROUND_MILLIS;
        throttleLevel++;
        hasUnthrottledBacklog = true;
        return true;
    }

    /** Returns whether an attempt that takes about as long as the last staging round is worth its hold. */
    boolean permitsFence(long roundMillis, long nowMillis) {
        return roundMillis <= MAX_FENCED_ROUND_MILLIS && nowMillis >= backoffEndMillis;
    }

    /** An attempt has held the commands for {@code elapsedMillis}, and the engines still had work. */
    void onAttemptTooShort(long elapsedMillis, long nowMillis) {
        if (elapsedMillis > LONG_ROUND_MILLIS) {
            areRoundsSlow = true;
            backoffEndMillis = nowMillis + BACKOFF_FACTOR * elapsedMillis;
        }
    }
}
