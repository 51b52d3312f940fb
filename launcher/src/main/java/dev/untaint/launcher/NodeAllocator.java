package dev.untaint.launcher;

import static dev.untaint.config.InvalidConfigException.require;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.config.SpareNodeConfig;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.topology.ShardInfo;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates the entries of nodes: names, consecutive ports on each host, and paths. Not thread-safe. */
final class NodeAllocator {
    private final String urlScheme;
    private final Path dataRoot;
    private final Path pidRoot;
    private final ToIntFunction<String> firstPortByHost;
    private final Map<String, Integer> usedPortCounts = new HashMap<>();

    NodeAllocator(String urlScheme, Path dataRoot, Path pidRoot, ToIntFunction<String> firstPortByHost) {
        this.urlScheme = urlScheme;
        this.dataRoot = dataRoot;
        this.pidRoot = pidRoot;
        this.firstPortByHost = firstPortByHost;
    }

    /** Continues {@code file}: the paths are next to its last node's, and the ports follow each host's highest. */
    static NodeAllocator continueFile(ClusterFile file, @Nullable Integer basePort) {
        NodeConfig last = file.nodes().getLast();
        int lowestPort = streamPorts(file.nodes().stream()).min().orElseThrow();
        require(last.dataDirectory().getParent() != null, "node %s: data_directory must not be /", last.name());
        return new NodeAllocator(
                file.settings().getUrlScheme(),
                last.dataDirectory().resolveSibling(""),
                last.pidFile().resolveSibling(""),
                host -> basePort != null
                        ? basePort
                        : streamPorts(file.nodes().stream()
                                        .filter(node -> node.host().equals(host)))
                                .map(port -> port + 1)
                                .max()
                                .orElse(lowestPort));
    }

    private static IntStream streamPorts(Stream<NodeConfig> nodes) {
        return nodes.flatMap(node -> node.getPorts().stream()).mapToInt(Integer::intValue);
    }

    LogNodeConfig createLogNode(int group, int replica, String host) {
        String name = "log-" + group + "-" + replica;
        return new LogNodeConfig(
                name,
                group,
                replica,
                host,
                allocatePorts(host, 1),
                allocateUrl(host),
                allocatePorts(host, 2),
                group == NodeIds.METADATA_GROUP ? allocatePorts(host, 2) : 0,
                dataRoot.resolve(name),
                getPidFile(name));
    }

    SpareNodeConfig createSpareNode(int index, String host) {
        String name = "log-spare-" + index;
        return new SpareNodeConfig(
                name,
                host,
                allocatePorts(host, 1),
                allocateUrl(host),
                allocatePorts(host, 2),
                allocatePorts(host, 2),
                dataRoot.resolve(name),
                getPidFile(name));
    }

    ServiceNodeConfig createServiceNode(ShardInfo shard, String host) {
        return createServiceNode(shard.getName(), shard, host);
    }

    ServiceNodeConfig createServiceNode(String name, ShardInfo shard, String host) {
        return new ServiceNodeConfig(
                name,
                shard.service(),
                shard.index(),
                shard.id(),
                shard.group(),
                host,
                allocatePorts(host, 1),
                allocateUrl(host),
                dataRoot.resolve(name),
                getPidFile(name));
    }

    private URI allocateUrl(String host) {
        try {
            return new URI(urlScheme, null, host, allocatePorts(host, 1), null, null, null);
        } catch (URISyntaxException error) {
            throw new LaunchException("host '" + host + "' is not valid in a URL: " + error.getReason());
        }
    }

    /** Returns the first of {@code count} consecutive ports. */
    private int allocatePorts(String host, int count) {
        return firstPortByHost.applyAsInt(host) + usedPortCounts.merge(host, count, Integer::sum) - count;
    }

    private Path getPidFile(String name) {
        return pidRoot.resolve(name + ".pid");
    }
}
