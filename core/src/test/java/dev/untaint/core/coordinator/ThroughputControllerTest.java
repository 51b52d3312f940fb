package dev.untaint.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.repair.LiveLoad;
import dev.untaint.core.repair.LiveLoad.Totals;
import dev.untaint.faults.ExpectedFailure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThroughputControllerTest {
    private static final long STEP_MILLIS = 50;
    private static final int DELAY_STEPS = 5;
    private static final Totals BASELINE = new Totals(10_000, 200_000);

    private record Means(double requestsPerSecond, double share) {}

    /** Runs the controller for 20 s against {@code cluster}, which gives the totals per second at a share. */
    private static Means runController(Totals baseline, DoubleFunction<Totals> cluster) {
        return runController(baseline, cluster, 400);
    }

    private static Means runController(Totals baseline, DoubleFunction<Totals> cluster, int stepCount) {
        var controller = new ThroughputController(0);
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
                    baseline.requestCount(), baseline.multiply(step * stepSeconds), actual.multiply(stepSeconds)));
            controller.updateShare(delayed.remove(), step * STEP_MILLIS);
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
        assertThat(runController(BASELINE, _ -> new Totals(10_000, 900_000)).share())
                .isEqualTo(1);
    }

    @Test
    void keepsFullSpeedIfTheDemandFalls() {
        assertThat(runController(BASELINE, _ -> new Totals(3_000, 60_000)).share())
                .isEqualTo(1);
        assertThat(runController(BASELINE, _ -> Totals.ZERO).share()).isEqualTo(1);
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

    @Test
    @ExpectedFailure(message = "the throughput in a repair of 400 ms")
    void keepsMostOfTheThroughputInAShortRepair() {
        Means means = runController(BASELINE, share -> new Totals((long) (10_000 * (1 - 0.6 * share)), 200_000), 8);

        assertThat(means.requestsPerSecond())
                .as("the throughput in a repair of 400 ms")
                .isGreaterThan(7_000);
    }

    @Test
    @ExpectedFailure(message = "the throughput in the first 400 ms of the sweep")
    void keepsMostOfTheThroughputWhenACostlySweepFollowsACheapTrace() {
        int traceStepCount = 100;
        List<Long> rates = new ArrayList<>();

        runController(BASELINE, share -> {
            rates.add(rates.size() < traceStepCount ? 10_000 : (long) (10_000 * (1 - 0.6 * share)));
            return new Totals(rates.getLast(), 200_000);
        });

        assertThat(rates.stream()
                        .skip(traceStepCount)
                        .limit(8)
                        .mapToLong(Long::longValue)
                        .average()
                        .orElseThrow())
                .as("the throughput in the first 400 ms of the sweep")
                .isGreaterThan(7_000);
    }
}
