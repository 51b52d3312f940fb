package dev.untaint.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TurnPacerTest {
    private static final long MAX_INTERVAL_NANOS = 2_000_000;
    private static final long SECOND_NANOS = 1_000_000_000;
    private static final long IDLE_OVERRUN_NANOS = 80_000;
    private static final long CONTENDED_OVERRUN_NANOS = 1_000_000;
    private static final long HEAVY_GAP_NANOS = 50_000;

    private double cpuShortage = 1;
    private final TurnPacer pacer = new TurnPacer(MAX_INTERVAL_NANOS, () -> cpuShortage, 0);
    private long nowNanos;
    private int closedLoopEventsPerTurn = 1;

    @Test
    void neverDelaysALightLoad() {
        assertThat(countTurns(pacer, 4_000_000, CONTENDED_OVERRUN_NANOS, true)).isEqualTo(250);
    }

    @Test
    void batchesAHeavyLoadOnlyWhileTheMachineIsContended() {
        assertThat(countTurns(pacer, HEAVY_GAP_NANOS, IDLE_OVERRUN_NANOS, true)).isGreaterThan(19_900);
        assertThat(countTurns(pacer, HEAVY_GAP_NANOS, CONTENDED_OVERRUN_NANOS, true))
                .isBetween(300, 500);
        assertThat(countTurns(pacer, HEAVY_GAP_NANOS, IDLE_OVERRUN_NANOS, true)).isGreaterThan(19_900);
    }

    @Test
    void batchesInProportionToTheShortageOfCpu() {
        cpuShortage = 0;
        assertThat(countTurns(pacer, HEAVY_GAP_NANOS, CONTENDED_OVERRUN_NANOS, true))
                .isEqualTo(20_000);
        cpuShortage = 0.5;
        assertThat(countTurns(pacer, HEAVY_GAP_NANOS, CONTENDED_OVERRUN_NANOS, true))
                .isBetween(490, 510);
    }

    @Test
    void keepsOneIntervalUnderSlightContention() {
        for (long overrunNanos : new long[] {130_000, 175_000}) {
            long expectedCount = SECOND_NANOS / (2 * MAX_INTERVAL_NANOS / 3 + overrunNanos);
            assertThat((long) countTurns(pacer, HEAVY_GAP_NANOS, overrunNanos, true))
                    .isBetween(expectedCount - 2, expectedCount + 2);
        }
    }

    @Test
    void neverDelaysWithAMaximumOfZero() {
        assertThat(countTurns(new TurnPacer(0, () -> 1, 0), HEAVY_GAP_NANOS, CONTENDED_OVERRUN_NANOS, true))
                .isEqualTo(20_000);
    }

    @Test
    void leavesASequentialClientMostOfItsThroughput() {
        assertThat(countTurns(pacer, HEAVY_GAP_NANOS, CONTENDED_OVERRUN_NANOS, false))
                .isGreaterThan(16_000);
    }

    @Test
    void leavesSequentialCallsWithAcknowledgementsMostOfTheirThroughput() {
        closedLoopEventsPerTurn = 2;

        assertThat(countTurns(pacer, HEAVY_GAP_NANOS, CONTENDED_OVERRUN_NANOS, false))
                .isGreaterThan(16_000);
    }

    @Test
    void mostlyPacesTwoEventsPerTurnWhoseRateDoesNotDependOnIt() {
        long pacedTurnCount = 0;
        int turnCount = 1_000;
        for (int turn = 0; turn < turnCount; turn++) {
            pacedTurnCount += pacer.getDelayNanos(nowNanos) == MAX_INTERVAL_NANOS ? 1 : 0;
            pacer.recordSleep(CONTENDED_OVERRUN_NANOS);
            nowNanos += MAX_INTERVAL_NANOS + CONTENDED_OVERRUN_NANOS;
            pacer.recordTurn(nowNanos, 2);
        }

        assertThat((double) pacedTurnCount / turnCount).isBetween(0.8, 0.95);
    }

    /** Returns the turns in the third of three seconds. Events are {@code gapNanos} apart in an open loop. */
    private int countTurns(TurnPacer tested, long gapNanos, long overrunNanos, boolean openLoop) {
        long windowStartNanos = nowNanos + 2 * SECOND_NANOS;
        int turnCount = 0;
        while (nowNanos < windowStartNanos + SECOND_NANOS) {
            turnCount += nowNanos >= windowStartNanos ? 1 : 0;
            long elapsedNanos = gapNanos;
            long delayNanos = tested.getDelayNanos(nowNanos);
            if (delayNanos > 0) {
                tested.recordSleep(overrunNanos);
                elapsedNanos = Math.max(gapNanos, delayNanos + overrunNanos);
            }
            nowNanos += elapsedNanos;
            tested.recordTurn(nowNanos, openLoop ? (int) (elapsedNanos / gapNanos) : closedLoopEventsPerTurn);
        }
        return turnCount;
    }
}
