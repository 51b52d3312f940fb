package dev.untaint.protocol.environment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.untaint.model.id.NodeIds;
import dev.untaint.protocol.message.ControlMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest implements Clock {
    private static final long NOW_MILLIS = 1_000_000;

    /** A node outside the metadata group uses only the clock of its environment. */
    private final ClusterClock clock =
            new ClusterClock(NodeIds.ofLogNode(1, 0), () -> 2, new Environment(this, null, null, null));

    private long monotonicMillis;

    @Test
    void givesNoTimeFromOneClock() {
        assertThat(clock.findMillis()).isEmpty();
        addSample(0, 2 * NOW_MILLIS);
        assertThat(clock.findMillis()).isEmpty();
        addSample(1, NOW_MILLIS);
        assertThat(clock.findMillis()).isEmpty();
        addSample(2, NOW_MILLIS + 1);
        assertThat(clock.findMillis()).hasValue(NOW_MILLIS + 1);
    }

    @Test
    void givesNoAgreedTimeWhileOneOfTwoClocksIsBehind() {
        addSample(0, NOW_MILLIS - 60_000);
        addSample(1, NOW_MILLIS);
        assertThat(clock.findMillis()).isEmpty();
        assertThat(clock.findAgreedMillis()).isEmpty();
        addSample(2, NOW_MILLIS + 1);
        assertThat(clock.findAgreedMillis()).hasValue(NOW_MILLIS + 1);
    }

    @ParameterizedTest
    @ValueSource(longs = {-600_000, 600_000})
    void decidesBetweenTwoClocksByTheClusterTimeOfAMetadataNode(long errorMillis) {
        addSample(0, NOW_MILLIS);
        addSample(2, NOW_MILLIS + errorMillis, NOW_MILLIS);
        assertThat(clock.findMillis()).hasValue(NOW_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(longs = {-600_000, 600_000})
    void keepsTheTimeWhenOneOfTwoAgreeingClocksJumps(long errorMillis) {
        addSample(0, NOW_MILLIS);
        addSample(1, NOW_MILLIS);
        while (monotonicMillis < 10_000) {
            monotonicMillis += 250;
            addSample(0, NOW_MILLIS + monotonicMillis);
            addSample(1, NOW_MILLIS + monotonicMillis + errorMillis);
            assertThat(clock.findMillis()).hasValue(NOW_MILLIS + monotonicMillis);
        }
    }

    private void addSample(int replica, long wallMillis) {
        addSample(replica, wallMillis, ClusterClock.UNKNOWN_MILLIS);
    }

    private void addSample(int replica, long wallMillis, long clusterMillis) {
        clock.onSample(
                NodeIds.ofLogNode(NodeIds.METADATA_GROUP, replica),
                new ControlMessage.TimeSample(wallMillis, clusterMillis));
    }

    @Override
    public long getMonotonicMillis() {
        return monotonicMillis;
    }

    @Override
    public long getWallMillis() {
        return NOW_MILLIS;
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
        throw new UnsupportedOperationException();
    }
}
