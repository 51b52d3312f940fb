package dev.untaint.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.faults.ExpectedFailure;
import dev.untaint.model.id.NodeIds;
import dev.untaint.protocol.environment.Clock;
import dev.untaint.protocol.environment.ClusterClock;
import dev.untaint.protocol.environment.Environment;
import dev.untaint.protocol.message.ControlMessage;
import org.junit.jupiter.api.Test;

/** The cluster time that request ids are derived from, while a metadata node is partitioned. */
class StaleClockOffsetTest implements Clock {
    private static final long START_MILLIS = 1_000_000;
    private static final long SKEW_MILLIS = 600_000;
    private static final long SAMPLE_INTERVAL_MILLIS = 250;

    private long monotonicMillis;

    @Test
    @ExpectedFailure(message = "cluster time after the clock of replica 1 jumps")
    void ignoresTheStaleOffsetOfAPartitionedNode() {
        var clock = new ClusterClock(NodeIds.ofLogNode(1, 0), () -> 2, new Environment(this, null, null, null));
        addSample(clock, 0, SKEW_MILLIS);

        // Replica 0 is partitioned from here on, so no sample shows that its clock is corrected.
        addSamplesUntil(clock, 60_000, 0);
        assertThat(clock.findMillis()).hasValue(getWallMillis());
        addSamplesUntil(clock, 70_000, SKEW_MILLIS);

        assertThat(clock.findMillis())
                .as("cluster time after the clock of replica 1 jumps")
                .hasValue(getWallMillis());
    }

    /** Adds samples of replica 1, which is ahead by {@code skewMillis}, and of replica 2, which is correct. */
    private void addSamplesUntil(ClusterClock clock, long endMillis, long skewMillis) {
        while (monotonicMillis < endMillis) {
            monotonicMillis += SAMPLE_INTERVAL_MILLIS;
            addSample(clock, 1, skewMillis);
            addSample(clock, 2, 0);
        }
    }

    private void addSample(ClusterClock clock, int replica, long skewMillis) {
        clock.onSample(
                NodeIds.ofLogNode(NodeIds.METADATA_GROUP, replica),
                new ControlMessage.TimeSample(getWallMillis() + skewMillis, ClusterClock.UNKNOWN_MILLIS));
    }

    @Override
    public long getMonotonicMillis() {
        return monotonicMillis;
    }

    @Override
    public long getWallMillis() {
        return START_MILLIS + monotonicMillis;
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
        throw new UnsupportedOperationException();
    }
}
