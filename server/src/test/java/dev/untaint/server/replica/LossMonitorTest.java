package dev.untaint.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class LossMonitorTest {
    @Test
    void coordinatorWithoutAReplicaOfGroupZeroServesOnlyWhileThatGroupRuns() throws InterruptedException {
        AtomicBoolean isGroupRunning = new AtomicBoolean();
        LossMonitor monitor = new LossMonitor(() -> false, isGroupRunning::get);
        assertThat(monitor.getSharedDiskError()).contains("yet to check");

        isGroupRunning.set(true);
        Thread.sleep(3_100); // The shards' time to report a loss.
        assertThat(monitor.getSharedDiskError()).isEmpty();

        isGroupRunning.set(false);
        assertThat(monitor.getSharedDiskError()).contains("yet to check");
    }
}
