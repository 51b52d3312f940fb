package dev.untaint.launcher;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.core.cluster.NodeIds;
import dev.untaint.core.cluster.ShardInfo;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Assigns hosts, ports and paths to the nodes of a {@link ClusterSpec}. Ports on a host are consecutive from the base
 * port: 2 for a shard, 4 for a log node, and 2 more in the metadata group.
 */
public final class ClusterLayout {
    private final ClusterSpec spec;
    private final Path directory;
    private final Map<String, Integer> usedPortCounts = new HashMap<>();

    private ClusterLayout(ClusterSpec spec, Path directory) {
        this.spec = spec;
        this.directory = directory;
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
            nodes.add(createLogNode(index));
        }
        int shardId = 0;
        for (Map.Entry<String, Integer> service : spec.shardCounts().entrySet()) {
            for (int index = 0; index < service.getValue(); index++, shardId++) {
                int group = shardId % spec.logGroupCount();
                nodes.add(createServiceNode(new ShardInfo(shardId, service.getKey(), index, group)));
            }
        }
        return nodes;
    }

    private LogNodeConfig createLogNode(int index) {
        int group = index / NodeIds.REPLICA_COUNT;
        int replica = index % NodeIds.REPLICA_COUNT;
        String name = "log-" + group + "-" + replica;
        String host = spec.logHosts().get(index % spec.logHosts().size());
        return new LogNodeConfig(
                name,
                group,
                replica,
                host,
                allocatePorts(host, 1),
                allocateUrl(host),
                allocatePorts(host, 2),
                group == NodeIds.METADATA_GROUP ? allocatePorts(host, 2) : 0,
                getDataDirectory(name),
                getPidFile(name));
    }

    private ServiceNodeConfig createServiceNode(ShardInfo shard) {
        String host = spec.serviceHosts().get(shard.id() % spec.serviceHosts().size());
        return new ServiceNodeConfig(
                shard.getName(),
                shard.service(),
                shard.index(),
                shard.id(),
                shard.group(),
                host,
                allocatePorts(host, 1),
                allocateUrl(host),
                getDataDirectory(shard.getName()),
                getPidFile(shard.getName()));
    }

    private URI allocateUrl(String host) {
        return URI.create("http://" + host + ":" + allocatePorts(host, 1));
    }

    /** Returns the first of {@code count} consecutive ports. */
    private int allocatePorts(String host, int count) {
        return spec.basePort() + usedPortCounts.merge(host, count, Integer::sum) - count;
    }

    private Path getDataDirectory(String name) {
        return directory.resolve("data").resolve(name);
    }

    private Path getPidFile(String name) {
        return directory.resolve("run").resolve(name + ".pid");
    }
}
