package dev.untaint.core.cluster;

import dev.untaint.core.message.ControlMessage;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.IntSupplier;

/**
 * A log node's estimate of cluster time: the median of the metadata nodes' wall clocks. Selectors compare times from
 * different machines, so one wrong clock must not hide a forged request. It runs on the node's owner thread.
 */
public final class ClusterClock {
    /** Stands for an absent time in messages and commands. */
    public static final long UNKNOWN_MILLIS = 0;

    private static final long BROADCAST_MILLIS = 250;
    private static final long AGREEMENT_MILLIS = 1_000;

    private final Environment environment;
    private final IntSupplier groupCount;
    private final RemoteClock[] sources = new RemoteClock[NodeIds.REPLICA_COUNT];

    /** {@code groupCount} includes the groups that have yet to join. */
    public ClusterClock(int nodeId, IntSupplier groupCount, Environment environment) {
        this.environment = environment;
        this.groupCount = groupCount;
        Arrays.setAll(sources, _ -> new RemoteClock());
        if (NodeIds.getGroup(nodeId) == NodeIds.METADATA_GROUP) {
            environment.clock().schedule(0, this::broadcastTime);
        }
    }

    public void onSample(int senderNodeId, ControlMessage.TimeSample sample) {
        sources[NodeIds.getReplica(senderNodeId)].addSample(
                sample.wallMillis(), environment.clock().getMonotonicMillis());
    }

    /**
     * Returns a time that one wrong clock cannot move ahead: the median of three sources, or the earlier of two. A time
     * from the future would stay in a shard's ids, and expire history early. The result is absent until two sources
     * have been heard, and present ever after.
     */
    public OptionalLong findMillis() {
        long now = environment.clock().getMonotonicMillis();
        long earliest = Long.MAX_VALUE;
        long latest = Long.MIN_VALUE;
        long sum = 0;
        int knownCount = 0;
        for (RemoteClock source : sources) {
            if (source.isKnown()) {
                long millis = source.getMillis(now);
                earliest = Math.min(earliest, millis);
                latest = Math.max(latest, millis);
                sum += millis;
                knownCount++;
            }
        }
        if (knownCount < 2) {
            return OptionalLong.empty();
        }
        return OptionalLong.of(knownCount == sources.length ? sum - earliest - latest : earliest);
    }

    /**
     * Returns the latest time on which two sources agree, or nothing if no two do. A selector must end at this time.
     * Just after a restart, {@link #findMillis} can follow one clock that is behind, which would hide recent forgeries.
     */
    public OptionalLong findAgreedMillis() {
        long now = environment.clock().getMonotonicMillis();
        long[] times = Arrays.stream(sources)
                .filter(RemoteClock::isKnown)
                .mapToLong(source -> source.getMillis(now))
                .sorted()
                .toArray();
        for (int index = times.length - 1; index > 0; index--) {
            if (times[index] - times[index - 1] <= AGREEMENT_MILLIS) {
                return OptionalLong.of(times[index]);
            }
        }
        return OptionalLong.empty();
    }

    private void broadcastTime() {
        var sample = new ControlMessage.TimeSample(environment.clock().getWallMillis());
        for (int group = 0; group < groupCount.getAsInt(); group++) {
            for (int replica = 0; replica < NodeIds.REPLICA_COUNT; replica++) {
                environment.network().send(NodeIds.ofLogNode(group, replica), sample);
            }
        }
        environment.clock().schedule(BROADCAST_MILLIS, this::broadcastTime);
    }
}
