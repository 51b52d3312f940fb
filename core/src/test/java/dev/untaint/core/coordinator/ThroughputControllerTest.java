package dev.untaint.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.core.repair.LiveLoad;
import dev.untaint.core.repair.LiveLoad.Rates;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.SplittableRandom;
import java.util.function.DoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ThroughputControllerTest {
    private static final long STEP_MILLIS = 50;
    private static final int DELAY_STEPS = 5;
    private static final Rates BASELINE = new Rates(10_000, 200_000);

    private record Means(double requestsPerSecond, double share) {}

    /** Runs the controller for 10 s against {@code cluster}, which gives the rates at a share after a delay. */
    private static Means runController(Rates baseline, DoubleFunction<Rates> cluster) {
        var controller = new ThroughputController(0);
        var delayed = new ArrayDeque<>(Collections.nCopies(DELAY_STEPS, LiveLoad.NONE));
        int stepCount = 200;
        double rateSum = 0;
        double shareSum = 0;
        for (int step = 1; step <= stepCount; step++) {
            double share = controller.getShare().permille() / 1e3;
            Rates current = cluster.apply(share);
            rateSum += current.requestsPerSecond();
            shareSum += share;
            delayed.add(new LiveLoad(baseline, current));
            controller.updateShare(delayed.remove(), step * STEP_MILLIS);
        }
        return new Means(rateSum / stepCount, shareSum / stepCount);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.4, 0.9, 3})
    void keepsMostOfTheThroughputOfWaitingClients(double lossPerShare) {
        Means means = runController(
                BASELINE, share -> new Rates((long) (10_000 * Math.max(0.1, 1 - lossPerShare * share)), 200_000));

        assertThat(means.requestsPerSecond()).isBetween(7_500.0, 8_700.0);
    }

    @Test
    void keepsFullSpeedWhileOnlyTheLatencyGrows() {
        assertThat(runController(BASELINE, _ -> new Rates(10_000, 900_000)).share())
                .isEqualTo(1);
    }

    @Test
    void keepsFullSpeedIfTheDemandFalls() {
        assertThat(runController(BASELINE, _ -> new Rates(3_000, 60_000)).share())
                .isEqualTo(1);
        assertThat(runController(BASELINE, _ -> Rates.ZERO).share()).isEqualTo(1);
    }

    @Test
    void keepsNearlyFullSpeedUnderSparseRandomArrivals() {
        var random = new SplittableRandom(1);

        Means means = runController(new Rates(5, 15), _ -> random.nextInt(4) == 0 ? new Rates(20, 200) : Rates.ZERO);

        assertThat(means.share()).isGreaterThan(0.9);
    }

    @Test
    void limitsItsOwnLossBesideOneOfAnotherCause() {
        Means means = runController(BASELINE, share -> new Rates((long) (5_000 * (1 - share / 2)), 200_000));

        assertThat(means.requestsPerSecond()).isGreaterThan(4_000);
        assertThat(means.share()).isGreaterThan(0.15);
    }

    @Test
    void speedsUpAgainIfTheLossHasAnotherCause() {
        assertThat(runController(BASELINE, _ -> new Rates(1_000, 200_000)).share())
                .isGreaterThan(0.3);
    }
}
