package dev.untaint.benchmarks;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogThrottleTest {
    private final BacklogThrottle throttle = new BacklogThrottle(100, 0);

    @Test
    void pausesWhileTheBacklogExceedsItsLimit() {
        throttle.recordBacklog(101, 1);
        assertThat(throttle.isPaused(2)).isTrue();
        throttle.recordBacklog(100, 3);
        assertThat(throttle.isPaused(4)).isFalse();
    }

    @Test
    void pausesWhileTheClusterReportsNoStatus() {
        assertThat(throttle.isPaused(SECONDS.toNanos(1))).isFalse();
        assertThat(throttle.isPaused(SECONDS.toNanos(3))).isTrue();
        throttle.recordBacklog(0, SECONDS.toNanos(4));
        assertThat(throttle.isPaused(SECONDS.toNanos(5))).isFalse();
    }
}
