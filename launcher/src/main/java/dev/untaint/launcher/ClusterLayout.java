package dev.untaint.launcher;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.NodeConfig;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.topology.ShardInfo;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Assigns hosts, ports and paths to the nodes of a {@link ClusterSpec}. Ports on a host are consecutive from the base
 * port: 2 for a shard, 4 for a log node, and 2 more in the metadata group or for a spare.
 */
public final class ClusterLayout {
    private final ClusterSpec spec;
    private final NodeAllocator allocator;

    private ClusterLayout(ClusterSpec spec, Path directory) {
        this.spec = spec;
        allocator = new NodeAllocator(
                spec.settings().getUrlScheme(),
                directory.resolve("data"),
                directory.resolve("run"),
                _ -> spec.basePort());
    }

    /** Returns a cluster file with a new cluster id, whose paths lie below the absolute path {@code directory}. */
    public static ClusterFile createClusterFile(ClusterSpec spec, Path directory) {
        return new ClusterFile(
                UUID.randomUUID().toString(),
                spec.application(),
                spec.applicationSettings(),
                spec.settings(),
                directory.resolve("admin.token"),
                new ClusterLayout(spec, directory).createNodes(),
                List.of());
    }

    private List<NodeConfig> createNodes() {
        List<NodeConfig> nodes = new ArrayList<>();
        for (int index = 0; index < spec.logGroupCount() * NodeIds.REPLICA_COUNT; index++) {
            int group = index / NodeIds.REPLICA_COUNT;
            int replica = index % NodeIds.REPLICA_COUNT;
            nodes.add(allocator.createLogNode(group, replica, selectLogHost(group, replica)));
        }
        int shardId = 0;
        for (Map.Entry<String, Integer> service : spec.shardCounts().entrySet()) {
            for (int index = 0; index < service.getValue(); index++, shardId++) {
                int group = shardId % spec.logGroupCount();
                String host =
                        spec.serviceHosts().get(shardId % spec.serviceHosts().size());
                nodes.add(allocator.createServiceNode(new ShardInfo(shardId, service.getKey(), index, group), host));
            }
        }
        for (int index = 0; index < spec.logSpareCount(); index++) {
            // The last hosts are the first to have no replica.
            String host = spec.logHosts().reversed().get(index % spec.logHosts().size());
            nodes.add(allocator.createSpareNode(index, host));
        }
        return nodes;
    }

    /** Spaces the preferred leaders evenly over the hosts. A group's other replicas are on the next two. */
    private String selectLogHost(int group, int replica) {
        int hostCount = spec.logHosts().size();
        int groupCount = spec.logGroupCount();
        int leaderIndex = group * Math.clamp(hostCount, groupCount, groupCount * NodeIds.REPLICA_COUNT) / groupCount;
        int distance = Math.floorMod(replica - NodeIds.getPreferredLeader(group), NodeIds.REPLICA_COUNT);
        return spec.logHosts().get((leaderIndex + distance) % hostCount);
    }
}
