package dev.untaint.protocol.environment;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RemoteClockTest {
    private final RemoteClock clock = new RemoteClock();

    @Test
    void ignoresDelayedSamples() {
        clock.addSample(50_000, 1_000);
        clock.addSample(50_100, 1_900);
        assertThat(clock.getMillis(2_000)).isEqualTo(51_000);
    }

    @Test
    void followsASourceThatIsSetBack() {
        clock.addSample(50_000, 1_000);
        for (long now = 1_250; now <= 6_000; now += 250) {
            clock.addSample(now + 10_000, now);
        }
        assertThat(clock.getMillis(6_000)).isEqualTo(16_000);
    }
}
