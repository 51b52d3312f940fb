package dev.untaint.protocol.environment;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.id.Timestamps;
import dev.untaint.protocol.message.ControlMessage;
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

    /** Stands for a source that has never been heard: a metadata node's cluster time, or what the others agreed on. */
    private final RemoteClock substitute = new RemoteClock();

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
        long now = environment.clock().getMonotonicMillis();
        sources[NodeIds.getReplica(senderNodeId)].addSample(sample.wallMillis(), now);
        if (sample.clusterMillis() != UNKNOWN_MILLIS) {
            substitute.addSample(sample.clusterMillis(), now);
        } else if (!substitute.isKnown()) {
            findAgreedMillis().ifPresent(millis -> substitute.addSample(millis, now));
        }
    }

    /**
     * Returns the median of three sources, which one wrong clock moves neither ahead nor back. Two sources that
     * disagree do not show which is right, so the result is absent until there is a third or its {@link #substitute}.
     * It is present ever after.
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
        if (knownCount == sources.length) {
            return OptionalLong.of(sum - earliest - latest);
        }
        return knownCount == 2 && substitute.isKnown()
                ? OptionalLong.of(Math.clamp(substitute.getMillis(now), earliest, latest))
                : OptionalLong.empty();
    }

    /** Returns the latest time on which two sources agree, or nothing if no two do. A selector must not end earlier. */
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

    /**
     * Returns the end of a selector that covers every acknowledged command. A shard's estimate of the time can be
     * ahead, so {@code agreedMillis} is raised to {@code latestRequestMillis}, the greatest bound of any log group.
     */
    public static long getSelectorEndMillis(long agreedMillis, long latestRequestMillis) {
        return Math.clamp(latestRequestMillis, agreedMillis, agreedMillis + Timestamps.MAX_SKEW_MILLIS);
    }

    private void broadcastTime() {
        var sample = new ControlMessage.TimeSample(
                environment.clock().getWallMillis(), findMillis().orElse(UNKNOWN_MILLIS));
        for (int group = 0; group < groupCount.getAsInt(); group++) {
            for (int replica = 0; replica < NodeIds.REPLICA_COUNT; replica++) {
                environment.network().send(NodeIds.ofLogNode(group, replica), sample);
            }
        }
        environment.clock().schedule(BROADCAST_MILLIS, this::broadcastTime);
    }
}
