package dev.untaint.control.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.repair.LiveLoad;
import dev.untaint.model.repair.LiveLoad.Totals;
import dev.untaint.model.repair.WorkShare;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleFunction;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThroughputControllerTest {
    private static final long STEP_MILLIS = 50;
    private static final int DELAY_STEPS = 5;
    /** The repair commits after this many steps. */
    private static final int TRACE_STEPS = 100;

    private static final Totals BASELINE = new Totals(10_000, 200_000);

    private record Means(double requestsPerSecond, double share) {}

    /** Runs the controller for 20 s against {@code cluster}, which gives the totals per second at a share. */
    private static Means runController(Totals baseline, DoubleFunction<Totals> cluster) {
        return runController(baseline, cluster, 400);
    }

    private static Means runController(Totals baseline, DoubleFunction<Totals> cluster, int stepCount) {
        return runController(baseline, cluster, stepCount, baseline.requestCount());
    }

    /** {@code constrainedRate} is the part of the baseline on shards that are short of CPU. */
    private static Means runController(
            Totals baseline, DoubleFunction<Totals> cluster, int stepCount, long constrainedRate) {
        var controller = new ThroughputController(
                new LiveLoad(baseline.requestCount(), constrainedRate, Totals.ZERO, Totals.ZERO), 0, 0);
        var delayed = new ArrayDeque<>(Collections.nCopies(DELAY_STEPS, LiveLoad.NONE));
        Totals actual = Totals.ZERO;
        double rateSum = 0;
        double shareSum = 0;
        for (int step = 1; step <= stepCount; step++) {
            double share = controller.getShare().permille() / 1e3;
            Totals current = cluster.apply(share);
            rateSum += current.requestCount();
            shareSum += share;
            actual = actual.add(current);
            double stepSeconds = STEP_MILLIS / 1e3;
            delayed.add(new LiveLoad(
                    baseline.requestCount(),
                    constrainedRate,
                    baseline.multiply(step * stepSeconds),
                    actual.multiply(stepSeconds)));
            controller.updateShare(delayed.remove(), step < TRACE_STEPS ? 0 : 1, step * STEP_MILLIS);
        }
        return new Means(rateSum / stepCount, shareSum / stepCount);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.4, 0.9, 3})
    void keepsMostOfTheThroughputOfWaitingClients(double lossPerShare) {
        Means means = runController(
                BASELINE, share -> new Totals((long) (10_000 * Math.max(0.1, 1 - lossPerShare * share)), 200_000));

        assertThat(means.requestsPerSecond()).isBetween(7_500.0, 8_700.0);
    }

    @Test
    void compensatesForStallsThatFollowTheWork() {
        double[] work = {0};
        int[] stalledSteps = {0};

        Means means = runController(BASELINE, share -> {
            work[0] += share;
            if (work[0] > 10) {
                work[0] = 0;
                stalledSteps[0] = 15;
            }
            return new Totals(stalledSteps[0]-- > 0 ? 0 : 10_000, 200_000);
        });

        assertThat(means.requestsPerSecond()).isBetween(7_500.0, 8_700.0);
    }

    @Test
    void keepsFullSpeedWhileOnlyTheLatencyGrows() {
        assertFullSpeedAfterEachStart(new Totals(10_000, 900_000));
    }

    @Test
    void keepsFullSpeedIfTheDemandFalls() {
        assertFullSpeedAfterEachStart(new Totals(3_000, 60_000));
        assertFullSpeedAfterEachStart(Totals.ZERO);
    }

    @Test
    void startsTheTraceAndTheSweepAtFullSpeedOnlyWithSpareCpu() {
        var spare = new LiveLoad(10_000, 0, Totals.ZERO, Totals.ZERO);
        var controller = new ThroughputController(spare, 0, 0);
        assertThat(controller.getShare().permille()).isEqualTo(1_000);
        controller.updateShare(spare, 1, STEP_MILLIS);
        assertThat(controller.getShare().permille()).isEqualTo(1_000);

        controller.updateShare(new LiveLoad(10_000, 10_000, Totals.ZERO, Totals.ZERO), 2, 2 * STEP_MILLIS);
        assertThat(controller.getShare().permille()).isBetween(249, 251);
    }

    @Test
    void doesNotSlowARepairForTheOutageOfAFailover() {
        assertThat(runOutage(2_500, timeMillis -> timeMillis == 900 || timeMillis == 2_400))
                .isEqualTo(1_000);
        assertThat(runOutage(2_500, _ -> false)).isLessThan(100);
    }

    @Test
    void slowsARepairWhileFailoversContinue() {
        assertThat(runOutage(6_000, _ -> true)).isLessThan(100);
    }

    /** Returns the share's permille after a time in which the clients wait, and half of their requests complete. */
    private static int runOutage(long durationMillis, LongPredicate hasFailover) {
        var controller = new ThroughputController(LiveLoad.NONE, 0, 0);
        for (long timeMillis = 0; timeMillis <= durationMillis; timeMillis += STEP_MILLIS) {
            if (hasFailover.test(timeMillis)) {
                controller.onFailover(timeMillis);
            }
            double seconds = timeMillis / 1e3;
            Totals actual = new Totals(5_000, 200_000).multiply(seconds);
            controller.updateShare(new LiveLoad(10_000, 0, BASELINE.multiply(seconds), actual), 0, timeMillis);
        }
        return controller.getShare().permille();
    }

    @Test
    void doesNotSlowARepairForTheRequestsThatItsThrottlesPrevent() {
        var controller = new ThroughputController(LiveLoad.NONE, 0, 0);
        for (long timeMillis = 0; timeMillis <= 3_500; timeMillis += STEP_MILLIS) {
            controller.setPreventedRate(timeMillis < 1_000 ? 0 : 4_600);
            double seconds = timeMillis / 1e3;
            Totals actual = new Totals(5_000, 200_000).multiply(seconds);
            controller.updateShare(new LiveLoad(10_000, 0, BASELINE.multiply(seconds), actual), 0, timeMillis);
        }

        assertThat(controller.getShare().permille()).isEqualTo(1_000);
    }

    @Test
    void keepsFullSpeedWithoutClients() {
        assertThat(runController(Totals.ZERO, _ -> Totals.ZERO).share()).isEqualTo(1);
    }

    /**
     * With spare CPU, every step has full speed. Without, no start can have it: until the first measurement, the input
     * equals that of a repair with a loss.
     */
    private static void assertFullSpeedAfterEachStart(Totals actual) {
        assertThat(runController(BASELINE, _ -> actual, 400, 0).share()).isEqualTo(1);

        List<Double> shares = new ArrayList<>();
        runController(BASELINE, share -> {
            shares.add(share);
            return actual;
        });

        assertRampUp(shares.subList(0, TRACE_STEPS), 1_450);
        assertRampUp(shares.subList(TRACE_STEPS, shares.size()), 950);
    }

    /** Each share is at least that of an exponential rise from 0.25 to 1 in {@code rampMillis}. */
    private static void assertRampUp(List<Double> shares, double rampMillis) {
        for (int step = 0; step < shares.size(); step++) {
            WorkShare minShare = WorkShare.FULL.multiply(0.25 * Math.pow(4, step * STEP_MILLIS / rampMillis));
            assertThat(shares.get(step))
                    .as("the share after %d ms", step * STEP_MILLIS)
                    .isBetween(minShare.permille() / 1e3, 1.0);
        }
    }

    @Test
    void keepsNearlyFullSpeedUnderSparseRandomArrivals() {
        var random = new SplittableRandom(1);

        Means means = runController(new Totals(5, 15), _ -> random.nextInt(4) == 0 ? new Totals(20, 200) : Totals.ZERO);

        assertThat(means.share()).isGreaterThan(0.9);
    }

    @Test
    void limitsItsOwnLossBesideOneOfAnotherCause() {
        Means means = runController(BASELINE, share -> new Totals((long) (5_000 * (1 - share / 2)), 200_000));

        assertThat(means.requestsPerSecond()).isGreaterThan(4_000);
        assertThat(means.share()).isGreaterThan(0.15);
    }

    @Test
    void speedsUpAgainIfTheLossHasAnotherCause() {
        assertThat(runController(BASELINE, _ -> new Totals(1_000, 200_000)).share())
                .isGreaterThan(0.3);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.6, 1})
    void keepsMostOfTheThroughputInAShortRepair(double lossPerShare) {
        for (int stepCount = 1; stepCount <= TRACE_STEPS; stepCount++) {
            Means means = runController(
                    BASELINE, share -> new Totals((long) (10_000 * (1 - lossPerShare * share)), 200_000), stepCount);

            assertThat(means.requestsPerSecond())
                    .as("the throughput in a repair of %d ms", stepCount * STEP_MILLIS)
                    .isGreaterThan(7_000);
        }
    }

    @Test
    void keepsMostOfTheThroughputWhenACostlySweepFollowsACheapTrace() {
        List<Long> rates = new ArrayList<>();

        runController(BASELINE, share -> {
            rates.add(rates.size() < TRACE_STEPS ? 10_000 : (long) (10_000 * (1 - 0.6 * share)));
            return new Totals(rates.getLast(), 200_000);
        });

        assertThat(rates.stream()
                        .skip(TRACE_STEPS)
                        .limit(8)
                        .mapToLong(Long::longValue)
                        .average()
                        .orElseThrow())
                .as("the throughput in the first 400 ms of the sweep")
                .isGreaterThan(7_000);
    }
}
