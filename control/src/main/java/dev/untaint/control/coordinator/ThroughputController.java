package dev.untaint.control.coordinator;

import dev.untaint.model.repair.LiveLoad;
import dev.untaint.model.repair.LiveLoad.Totals;
import dev.untaint.model.repair.WorkShare;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Slows the work of repairs so that the cluster's clients lose at most {@link #TARGET_LOSS} of their throughput over
 * the whole repair. It measures that loss, not a resource, so it needs no knowledge of which nodes share cores or
 * disks: see journal/repair-pacing.md. It lasts while repairs work, on the owner thread.
 *
 * <p>The <b>excess</b> is the loss so far beyond the target, in seconds of full throughput. The share falls
 * exponentially with it.
 *
 * <p>Clients that wait for the cluster keep as many requests in progress as before. If fewer are in progress, the
 * demand itself has fallen in that proportion, which is no loss.
 */
final class ThroughputController {
    private static final Logger LOG = LoggerFactory.getLogger(ThroughputController.class);
    private static final long LOG_INTERVAL_MILLIS = 3_000;

    /** The promised limit is 0.3. The rest covers the error of the baseline, and the excess at the repair's end. */
    private static final double TARGET_LOSS = 0.19;

    /** That excess weighs more in a short repair, so the first seconds have a lower target. */
    private static final double INITIAL_TARGET_LOSS = 0.12;

    private static final long INITIAL_MILLIS = 3_000;

    /** The change of the share's logarithm for each second of excess. */
    private static final double GAIN = 8;

    /** So low because the log nodes and the store spend about 15 times as long on a sweep as its event loop does. */
    private static final double MIN_SHARE = 0.005;

    /**
     * The loss is measured with a delay. Work that takes all the throughput at full speed costs only this share. It
     * applies to shards that are short of CPU. With idle cores, the work starts at full speed.
     */
    private static final double START_SHARE = 0.25;

    /** Below 0, so that a short collection does not slow the repair. */
    private static final double MIN_EXCESS_SECONDS = -0.05;

    private static final double MAX_EXCESS_SECONDS = 1.5;

    /** After this long at the lowest share, the repair's collections, compilations and compactions have ended. */
    private static final double SETTLING_SECONDS = 3;

    /** The loss in this further time has another cause, so it is taken off the demand. */
    private static final double CALIBRATION_SECONDS = 2;

    /** The controller cannot see that cause end, so it keeps raising the demand again. */
    private static final double ATTAINABLE_GROWTH_PER_SECOND = 0.01;

    private static final double CONCURRENCY_SMOOTHING_SECONDS = 1;

    /** Above 1, so that noise does not lower the demand, and bounded, so that a fall of the demand shows soon. */
    private static final double MAX_CONCURRENCY_RATIO = 1.3;

    /** The baseline counts random arrivals, so it is lowered by this many standard deviations. */
    private static final double BASELINE_DEVIATIONS = 2;

    /** Below this many requests per second, one request would move the share too far. */
    private static final double MIN_MEASURABLE_RATE = 30;

    /** After a change of leader, owners that failed with it keep their leases for most of this time. */
    private static final long FAILOVER_MILLIS = 2_000;

    /** A failure precedes its failover by at most this long. */
    private static final long DETECTION_MILLIS = 2_000;

    /** Failovers explain at most this long a loss in each period, since the repair's own load may cause them. */
    private static final long MAX_OUTAGE_MILLIS = 4_000;

    private static final long OUTAGE_PERIOD_MILLIS = 20_000;

    private static final long THROTTLE_DELAY_MILLIS = 1_000;

    /** The prevented rate is an estimate from the history, whose error must not count as the others' loss. */
    private static final double PREVENTED_RATE_FACTOR = 1.1;

    private record Sample(long timeMillis, double excessSeconds) {}

    private final ArrayDeque<Sample> recentSamples = new ArrayDeque<>();
    private long outageStartMillis = Long.MIN_VALUE / 2;
    private long outageEndMillis = Long.MIN_VALUE;
    private final long startMillis;
    private @Nullable LiveLoad previousLoad;
    private int epoch;
    private long updateMillis;
    private long logMillis;
    private double excessSeconds;
    private long preventedRate;
    private boolean hasThrottled;
    private double actualLatency;
    private double expectedLatency;
    private double attainableFraction = 1;
    private double minShareSeconds;
    private double calibrationLossSeconds;

    /** {@code load} is the sum over all shards, and {@code epoch} that of the last committed repair. */
    ThroughputController(LiveLoad load, int epoch, long nowMillis) {
        startMillis = nowMillis;
        logMillis = nowMillis;
        updateMillis = nowMillis;
        this.epoch = epoch;
        limitToStartShare(load);
    }

    WorkShare getShare() {
        return WorkShare.FULL.multiply(Math.max(MIN_SHARE, Math.exp(-GAIN * excessSeconds)));
    }

    /**
     * Call it when a leader or a failed owner is replaced. The clients' wait for that is no cost of the repair, so the
     * share returns to its value from before the failure, and no loss counts until the outage has ended.
     */
    void onFailover(long nowMillis) {
        if (nowMillis - outageStartMillis >= OUTAGE_PERIOD_MILLIS) {
            outageStartMillis = nowMillis;
        }
        outageEndMillis = Math.min(nowMillis + FAILOVER_MILLIS, outageStartMillis + MAX_OUTAGE_MILLIS);
        if (nowMillis < outageEndMillis && !recentSamples.isEmpty()) {
            excessSeconds = Math.min(excessSeconds, recentSamples.getFirst().excessSeconds);
        }
    }

    /**
     * Takes the requests per second that a replay's throttles prevent. No slower work would bring them back. The loss
     * before the first throttle was mostly theirs too, and its start shows in the load only with a delay.
     */
    void setPreventedRate(long requestsPerSecond) {
        if (requestsPerSecond > 0 && !hasThrottled) {
            hasThrottled = true;
            excessSeconds = Math.min(excessSeconds, 0);
            outageEndMillis = Math.max(outageEndMillis, updateMillis + THROTTLE_DELAY_MILLIS);
        }
        preventedRate = requestsPerSecond;
    }

    /** A new epoch starts a sweep, whose cost does not follow from that of the trace. */
    void updateShare(LiveLoad load, int nextEpoch, long nowMillis) {
        double seconds = (nowMillis - updateMillis) / 1e3;
        double lossSeconds = previousLoad == null ? 0 : estimateLossSeconds(previousLoad, load, seconds);
        updateMillis = nowMillis;
        previousLoad = load;
        double target = nowMillis - startMillis < INITIAL_MILLIS ? INITIAL_TARGET_LOSS : TARGET_LOSS;
        lossSeconds = nowMillis < outageEndMillis ? 0 : lossSeconds;
        excessSeconds += lossSeconds - target * seconds;
        calibrateDemand(lossSeconds, seconds);
        excessSeconds = Math.clamp(excessSeconds, MIN_EXCESS_SECONDS, MAX_EXCESS_SECONDS);
        if (nextEpoch != epoch) {
            epoch = nextEpoch;
            limitToStartShare(load);
            recentSamples.clear();
        }
        recentSamples.add(new Sample(nowMillis, excessSeconds));
        while (nowMillis - recentSamples.getFirst().timeMillis > DETECTION_MILLIS) {
            recentSamples.removeFirst();
        }
        if (excessSeconds > 0 && nowMillis - logMillis >= LOG_INTERVAL_MILLIS) {
            logMillis = nowMillis;
            LOG.info(
                    "Repairs work at {}% of their speed; clients have kept {}% of {} requests/s ({}% attainable)",
                    getShare().permille() / 10,
                    100
                            * load.actual().requestCount()
                            / Math.max(1, load.expected().requestCount()),
                    load.baselineRate(),
                    Math.round(100 * attainableFraction));
        }
    }

    private void limitToStartShare(LiveLoad load) {
        if (load.baselineRate() >= MIN_MEASURABLE_RATE) {
            double shortage = (double) load.constrainedRate() / load.baselineRate();
            excessSeconds = Math.max(excessSeconds, -Math.log(1 - (1 - START_SHARE) * shortage * shortage) / GAIN);
        }
    }

    private double estimateLossSeconds(LiveLoad previous, LiveLoad load, double seconds) {
        Totals expected = load.expected().subtract(previous.expected());
        Totals actual = load.actual().subtract(previous.actual());
        // The totals fall when a shard or a leader fails.
        if (load.baselineRate() <= 0 || expected.requestCount() < 0 || actual.requestCount() < 0) {
            return 0;
        }
        double decay = Math.exp(-seconds / CONCURRENCY_SMOOTHING_SECONDS);
        expectedLatency = Math.max(1, decay * expectedLatency + expected.latencyMillis());
        actualLatency =
                Math.clamp(decay * actualLatency + actual.latencyMillis(), 0, MAX_CONCURRENCY_RATIO * expectedLatency);
        double baselineError =
                BASELINE_DEVIATIONS / Math.sqrt(LiveLoad.MIN_BASELINE_MILLIS / 1e3 * load.baselineRate());
        double demand = Math.max(0, expected.requestCount() - PREVENTED_RATE_FACTOR * preventedRate * seconds)
                * Math.max(0, 1 - baselineError)
                * attainableFraction
                * Math.min(1, actualLatency / expectedLatency);
        return (demand - actual.requestCount())
                / Math.max((load.baselineRate() - preventedRate) * attainableFraction, MIN_MEASURABLE_RATE);
    }

    private void calibrateDemand(double lossSeconds, double seconds) {
        minShareSeconds = Math.exp(-GAIN * excessSeconds) < 2 * MIN_SHARE ? minShareSeconds + seconds : 0;
        calibrationLossSeconds = minShareSeconds > SETTLING_SECONDS ? calibrationLossSeconds + lossSeconds : 0;
        if (minShareSeconds >= SETTLING_SECONDS + CALIBRATION_SECONDS) {
            double otherLoss = Math.min(calibrationLossSeconds / (minShareSeconds - SETTLING_SECONDS), 1 - MIN_SHARE);
            attainableFraction *= 1 - otherLoss;
            excessSeconds -= Math.max(0, otherLoss) * minShareSeconds;
            minShareSeconds = 0;
        }
        // At full speed, throughput beyond the demand shows that the other cause has ended.
        double surplusSeconds = excessSeconds < MIN_EXCESS_SECONDS ? Math.max(0, -lossSeconds) : 0;
        attainableFraction =
                Math.min(1, attainableFraction * (1 + ATTAINABLE_GROWTH_PER_SECOND * seconds + surplusSeconds));
    }
}
