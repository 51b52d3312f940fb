package dev.untaint.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ThreadLimitTest {
    private static final long PHASE_NANOS = 20_000_000;

    private final ThreadLimit limit = new ThreadLimit(1, 8, () -> 0);

    @Test
    void followsTheIdleCores() {
        runPhases(8);
        assertThat(limit.getCount()).isEqualTo(8);
        runPhases(3);
        assertThat(limit.getCount()).isBetween(3, 4);
        runPhases(0.2);
        assertThat(limit.getCount()).isEqualTo(1);
        runPhases(32);
        assertThat(limit.getCount()).isEqualTo(8);
    }

    @Test
    void ignoresPhasesWithoutStatistics() {
        limit.record(0, 0);
        assertThat(limit.getCount()).isEqualTo(8);
    }

    @Test
    void keepsItsThreadsWhileACoreIsIdle() {
        ThreadLimit withIdleCore = new ThreadLimit(1, 8, () -> 1);
        withIdleCore.record(4 * PHASE_NANOS, 4 * PHASE_NANOS);
        assertThat(withIdleCore.getCount()).isEqualTo(8);
    }

    @Test
    void countsTheIdleTimeOfAllowedCoresOnly() {
        String statistics = "cpu  9 9 9 999 9\ncpu0 1 1 1 100 1\ncpu1 1 1 1 20 2\ncpu32 1 1 1 300 3\n";
        assertThat(IdleCores.parseIdleTicks("Cpus_allowed:\t1,00000002\n", statistics))
                .isEqualTo(325);
    }

    private void runPhases(double idleCoreCount) {
        for (int phase = 0; phase < 20; phase++) {
            int threadCount = limit.getCount();
            long runNanos = (long) (PHASE_NANOS * Math.min(threadCount, idleCoreCount));
            limit.record(runNanos, PHASE_NANOS * threadCount - runNanos);
        }
    }
}
