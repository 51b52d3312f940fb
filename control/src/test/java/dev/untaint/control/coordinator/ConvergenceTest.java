package dev.untaint.control.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.protocol.message.ControlMessage.ThrottleWindow;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConvergenceTest {
    private static final long START_MILLIS = 1_000_000;

    private final Convergence convergence = new Convergence(START_MILLIS);
    private long nowMillis;

    @Test
    void repeatedSlowRoundsRaiseTheThrottleUntilItCannotHelp() {
        assertThat(convergence.tryConverge(1_000, true)).isTrue();
        assertThat(convergence.getThrottleLevel()).isZero();
        assertThat(convergence.tryConverge(1_000, true)).isTrue();
        assertThat(convergence.getThrottleLevel()).isEqualTo(1);
        assertThat(IntStream.range(0, 100).allMatch(_ -> convergence.tryConverge(1_000, true)))
                .isFalse();
    }

    @Test
    void roundThatOutlastsThePreviousOneIsThrottledOnceBeforeItsEnd() {
        convergence.throttleIfOverdue(4_000, 5_000);
        assertThat(convergence.getThrottleLevel()).isZero();
        convergence.throttleIfOverdue(6_000, 5_000);
        convergence.throttleIfOverdue(30_000, 5_000);
        assertThat(convergence.getThrottleLevel()).isEqualTo(1);

        assertThat(convergence.tryConverge(30_000, true)).isTrue();
        convergence.throttleIfOverdue(40_000, 30_000);
        assertThat(convergence.tryConverge(40_000, true)).isTrue();
        assertThat(convergence.getThrottleLevel())
                .as("after the round with the backlog")
                .isEqualTo(1);
    }

    @Test
    void roundsThatOnlyLatencyKeepsLongAreThrottledOnce() {
        assertThat(IntStream.range(0, 10).allMatch(_ -> convergence.tryConverge(400, true)))
                .isFalse();
        assertThat(convergence.getThrottleLevel()).isEqualTo(1);
    }

    @Test
    void firstRoundIsThrottledOnceItsFrontierFallsBehindTheClock() {
        advanceFrontier(START_MILLIS - 5_000, 0.25, 3_250);

        assertThat(convergence.isDiverging()).isTrue();
        assertThat(convergence.getWindow())
                .isEqualTo(new ThrottleWindow(START_MILLIS - 5_000, START_MILLIS - 4_250, 3_000, 1, false));
    }

    @Test
    void fastFrontierAndOldHistoryAreNotThrottled() {
        advanceFrontier(START_MILLIS - 600_000, 0.25, 10_000);
        advanceFrontier(START_MILLIS - 20_000, 2, 10_000);

        assertThat(convergence.isDiverging()).isFalse();
        assertThat(convergence.getWindow()).isNull();
    }

    @Test
    void longRoundDoesNotDivergeWhileItsFrontierCatchesUp() {
        convergence.throttleIfOverdue(6_000, 5_000);
        assertThat(convergence.isDiverging()).isTrue();

        advanceFrontier(START_MILLIS, 2, 4_000);

        assertThat(convergence.isDiverging()).isFalse();
    }

    @Test
    void windowIsNotRenewedWithoutProgress() {
        advanceFrontier(START_MILLIS, 0.25, 3_250);
        ThrottleWindow window = convergence.getWindow();

        convergence.renewThrottle(3_000, 60_000);

        assertThat(convergence.getWindow()).isNotNull().isEqualTo(window);
    }

    @Test
    void untaintedRequestsAreThrottledOnlyAfterALongRoundHasOutlastedAThrottledOne() {
        advanceFrontier(START_MILLIS, 0.25, 4_000);
        convergence.tryConverge(10_000, false);
        convergence.throttleIfOverdue(11_000, 10_000);
        convergence.tryConverge(20_000, true);
        advanceFrontier(START_MILLIS + 1_000, 0.25, 2_000);
        assertThat(Objects.requireNonNull(convergence.getWindow()).includesMixed())
                .isFalse();

        convergence.throttleIfOverdue(21_000, 20_000);
        advanceFrontier(START_MILLIS + 2_000, 0.25, 2_000);
        assertThat(Objects.requireNonNull(convergence.getWindow()).includesMixed())
                .isTrue();
    }

    @Test
    void fenceWaitsForARoundThatFitsAnAttemptAndAfterALongFailedOne() {
        assertThat(convergence.permitsFence(9_000, 0)).isFalse();
        convergence.onAttemptTooShort(500, 0);
        assertThat(convergence.permitsFence(2_000, 0)).isTrue();
        convergence.onAttemptTooShort(2_000, 0);
        assertThat(convergence.permitsFence(10, 7_999)).isFalse();
        assertThat(convergence.permitsFence(10, 8_000)).isTrue();
    }

    /** {@code speed} is the history's time per real time. */
    private void advanceFrontier(long fromMillis, double speed, long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 250, nowMillis += 250) {
            convergence.recordFrontier(fromMillis + (long) (speed * elapsedMillis), true, nowMillis);
            convergence.renewThrottle(nowMillis, nowMillis);
        }
    }
}
