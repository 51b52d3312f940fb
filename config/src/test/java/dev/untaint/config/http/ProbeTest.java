package dev.untaint.config.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProbeTest {
    /** A call to a paused node lasts for this interval plus the probe's timeout, which the clients' tests check. */
    @Test
    void intervalIsAtMostOneSecond() {
        assertThat(Probe.INTERVAL).isLessThanOrEqualTo(Duration.ofSeconds(1));
    }
}
