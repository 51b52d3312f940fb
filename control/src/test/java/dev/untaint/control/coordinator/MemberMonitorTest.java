package dev.untaint.control.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class MemberMonitorTest {
    @Test
    void newTermAwaitsHeartbeatsForAsLongAsAReportIsValid() {
        AtomicLong millis = new AtomicLong(100_000);
        MemberMonitor monitor = new MemberMonitor(millis::get);

        millis.addAndGet(2_499);
        assertThat(monitor.awaitsHeartbeats()).isTrue();
        millis.incrementAndGet();
        assertThat(monitor.awaitsHeartbeats()).isFalse();
    }
}
