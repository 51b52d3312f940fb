package dev.untaint.benchmarks.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OpenLoopDriverTest {
    @Test
    void raisesTheRateLinearlyAndThenKeepsIt() {
        assertThat(OpenLoopDriver.applyRamp(125, 1_000)).isEqualTo(500);
        assertThat(OpenLoopDriver.applyRamp(500, 1_000)).isEqualTo(1_000);
        assertThat(OpenLoopDriver.applyRamp(800, 1_000)).isEqualTo(1_300);
        assertThat(OpenLoopDriver.applyRamp(800, 0)).isEqualTo(800);
    }
}
