package dev.untaint.simulator.cluster;

import dev.untaint.model.id.NodeIds;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import dev.untaint.shard.stream.ShardOptions;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The shape of a simulated cluster. Services are named {@code s0}, {@code s1} and so on.
 *
 * @param maxClockDrift each machine's monotonic clock is fast or slow by up to this fraction
 * @param hasZones whether the machines are spread over {@link #ZONE_COUNT} zones
 */
public record ClusterOptions(
        int groupCount,
        int serviceCount,
        int shardsPerService,
        long retentionMillis,
        double maxClockDrift,
        ShardOptions shardOptions,
        boolean hasZones) {
    public static final int ZONE_COUNT = NodeIds.REPLICA_COUNT;
    public static final long LONG_RETENTION_MILLIS = Duration.ofDays(30).toMillis();

    /** Creates options without zones. */
    public ClusterOptions(
            int groupCount,
            int serviceCount,
            int shardsPerService,
            long retentionMillis,
            double maxClockDrift,
            ShardOptions shardOptions) {
        this(groupCount, serviceCount, shardsPerService, retentionMillis, maxClockDrift, shardOptions, false);
    }

    /** Each log group has one replica in each zone. Two consecutive processes of services share a zone. */
    public static int getZone(int nodeId) {
        return (NodeIds.isLogNode(nodeId) ? nodeId : nodeId / 2) % ZONE_COUNT;
    }

    public static String getServiceName(int service) {
        return "s" + service;
    }

    /** Returns whether history can expire during a run. */
    public boolean hasShortRetention() {
        return retentionMillis < LONG_RETENTION_MILLIS;
    }

    Topology createTopology() {
        List<ShardInfo> shards = IntStream.range(0, serviceCount * shardsPerService)
                .mapToObj(id -> new ShardInfo(
                        id, getServiceName(id / shardsPerService), id % shardsPerService, id % groupCount))
                .toList();
        return new Topology(groupCount, shards);
    }
}
