package dev.untaint.control.health;

import dev.untaint.model.id.NodeIds;
import dev.untaint.protocol.environment.ReplicaControl;
import dev.untaint.protocol.health.DelayWindow;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** Measures for how long each replica of a log has not fsynced an entry that this replica has appended. */
final class DiskMonitor {
    /** Bounds the memory, and so the delays to about ten seconds. */
    private static final int MAX_SAMPLE_COUNT = 200;

    private record Sample(long timeMillis, long lastIndex) {}

    private final ReplicaControl log;
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private final DelayWindow[] windows = new DelayWindow[NodeIds.REPLICA_COUNT];

    DiskMonitor(ReplicaControl log) {
        this.log = log;
        Arrays.setAll(windows, _ -> new DelayWindow());
    }

    /** Measures the replicas that {@code isKnown} accepts. The others have no delay. */
    void onTick(long nowMillis, IntPredicate isKnown) {
        long lastIndex = log.getLastIndex();
        while (!samples.isEmpty() && samples.getLast().lastIndex > lastIndex) {
            samples.removeLast();
        }
        if (samples.isEmpty() || samples.getLast().lastIndex < lastIndex) {
            samples.add(new Sample(nowMillis, lastIndex));
        }
        long minDurableIndex = lastIndex;
        for (int replica = 0; replica < windows.length; replica++) {
            long durableIndex = isKnown.test(replica) ? log.getDurableIndex(replica) : lastIndex;
            minDurableIndex = Math.min(minDurableIndex, durableIndex);
            windows[replica].addSample(nowMillis, getAgeMillis(durableIndex, nowMillis));
        }
        while (samples.size() > MAX_SAMPLE_COUNT
                || (!samples.isEmpty() && samples.getFirst().lastIndex <= minDurableIndex)) {
            samples.removeFirst();
        }
    }

    long getDelayMillis(int replica) {
        return windows[replica].getMedianMillis();
    }

    private long getAgeMillis(long durableIndex, long nowMillis) {
        for (Sample sample : samples) {
            if (sample.lastIndex > durableIndex) {
                return nowMillis - sample.timeMillis;
            }
        }
        return 0;
    }
}
