package dev.untaint.core.coordinator;

import dev.untaint.core.repair.LiveLoad;
import dev.untaint.core.repair.WorkShare;

/**
 * Slows the work of repairs until the cluster's clients lose only {@link #TARGET_LOSS} of their throughput. It measures
 * that loss, not a resource, so it needs no knowledge of which nodes share cores or disks: see
 * journal/repair-pacing.md. It lasts while repairs work, on the owner thread.
 *
 * <p>Clients that wait for the cluster keep as many requests in progress as before. If fewer are in progress, the
 * demand itself has fallen in that proportion, which is no loss.
 */
final class ThroughputController {
    /** The promised limit is 0.3. The rest covers the fence, and the error of the baseline. */
    private static final double TARGET_LOSS = 0.18;

    /** The target while the mean loss so far is too high, as after the time that the controller takes to react. */
    private static final double RECOVERY_TARGET_LOSS = 0.1;

    /** A larger excess loss has another cause, such as an outage. */
    private static final double MAX_EXCESS_SECONDS = 0.5;

    /** The change of the share's logarithm per second, for each unit of loss beyond the target. */
    private static final double GAIN_PER_SECOND = 8;

    private static final double MIN_LOG_SHARE = Math.log(0.02);

    /** A loss that remains below this share has another cause, so it is taken off the demand. */
    private static final double NEGLIGIBLE_LOG_SHARE = Math.log(0.03);

    private static final double ATTAINABLE_SMOOTHING_SECONDS = 0.5;

    /** The controller cannot see the other cause end, so it keeps raising the demand again. */
    private static final double ATTAINABLE_GROWTH_PER_SECOND = 0.01;

    /** Above the full share, so that a collection or a failover does not slow the repair. */
    private static final double MAX_LOG_SHARE = 0.5;

    private static final double CONCURRENCY_SMOOTHING_SECONDS = 0.5;
    private static final double MEASUREMENT_DELAY_SECONDS = 0.5;
    private static final double MAX_STEP_SECONDS = 0.2;

    /** The baseline counts random arrivals, so it is lowered by this many standard deviations. */
    private static final double BASELINE_DEVIATIONS = 2;

    /** Below this many requests per second, many measurements have none, so the loss counts in proportion. */
    private static final double MIN_MEASURABLE_RATE = 30;

    private double logShare;
    private double excessSeconds;
    private double negligibleSeconds;
    private double attainableFraction = 1;
    private double concurrencyRatio = Double.NaN;
    private long updateMillis;

    ThroughputController(long nowMillis) {
        updateMillis = nowMillis;
    }

    WorkShare getShare() {
        return WorkShare.FULL.multiply(Math.exp(logShare));
    }

    /** {@code load} is the sum over all shards. */
    void updateShare(LiveLoad load, long nowMillis) {
        double seconds = Math.min((nowMillis - updateMillis) / 1e3, MAX_STEP_SECONDS);
        updateMillis = nowMillis;
        double loss = estimateLoss(load, seconds);
        negligibleSeconds = logShare < NEGLIGIBLE_LOG_SHARE ? negligibleSeconds + seconds : 0;
        if (negligibleSeconds > MEASUREMENT_DELAY_SECONDS) {
            attainableFraction = Math.min(1, attainableFraction * (1 - loss * seconds / ATTAINABLE_SMOOTHING_SECONDS));
            excessSeconds = Math.min(excessSeconds, 0);
        } else {
            attainableFraction = Math.min(1, attainableFraction * (1 + ATTAINABLE_GROWTH_PER_SECOND * seconds));
        }
        excessSeconds =
                Math.clamp(excessSeconds + (loss - TARGET_LOSS) * seconds, -MAX_EXCESS_SECONDS, MAX_EXCESS_SECONDS);
        double target = excessSeconds > 0 ? RECOVERY_TARGET_LOSS : TARGET_LOSS;
        logShare = Math.clamp(logShare + GAIN_PER_SECOND * seconds * (target - loss), MIN_LOG_SHARE, MAX_LOG_SHARE);
    }

    private double estimateLoss(LiveLoad load, double seconds) {
        double baselineSeconds = LiveLoad.BASELINE_MILLIS / 1e3;
        double baselineCount = Math.max(0, load.baseline().requestsPerSecond()) * baselineSeconds;
        double baselineRate = (baselineCount - BASELINE_DEVIATIONS * Math.sqrt(baselineCount)) / baselineSeconds;
        if (baselineRate <= 0) {
            return 0;
        }
        double ratio = (double) load.current().latencyMillisPerSecond()
                / Math.max(1, load.baseline().latencyMillisPerSecond());
        concurrencyRatio = Double.isNaN(concurrencyRatio)
                ? ratio
                : concurrencyRatio + (ratio - concurrencyRatio) * seconds / CONCURRENCY_SMOOTHING_SECONDS;
        double demand = baselineRate * attainableFraction * Math.min(1, concurrencyRatio);
        return (demand - load.current().requestsPerSecond()) / Math.max(demand, MIN_MEASURABLE_RATE);
    }
}
