package dev.untaint.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TurnPacerTest {
    private static final long INTERVAL_NANOS = 250_000;
    private static final long SECOND_NANOS = 1_000_000_000;

    @Test
    void neverDelaysALightLoad() {
        assertThat(countTurns(INTERVAL_NANOS, 1_000_000, false)).isEqualTo(1_000);
    }

    @Test
    void batchesAHeavyLoad() {
        assertThat(countTurns(INTERVAL_NANOS, 50_000, true)).isBetween(4_000, 5_000);
        assertThat(countTurns(0, 50_000, true)).isEqualTo(20_000);
    }

    @Test
    void leavesASequentialClientMostOfItsThroughput() {
        assertThat(countTurns(INTERVAL_NANOS, 50_000, false)).isGreaterThan(17_000);
    }

    /** Simulates one second. Events are {@code gapNanos} apart in an open loop, else one per turn. */
    private static int countTurns(long intervalNanos, long gapNanos, boolean openLoop) {
        TurnPacer pacer = new TurnPacer(intervalNanos, 0);
        int turnCount = 0;
        for (long now = 0; now < SECOND_NANOS; turnCount++) {
            long elapsed = Math.max(gapNanos, pacer.getDelayNanos(now));
            now += elapsed;
            pacer.recordTurn(now, openLoop ? (int) (elapsed / gapNanos) : 1);
        }
        return turnCount;
    }
}
