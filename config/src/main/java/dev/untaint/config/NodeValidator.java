package dev.untaint.config;

import static dev.untaint.config.InvalidConfigException.require;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.untaint.model.id.NodeIds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Checks that a list of nodes forms a cluster: complete groups and services, and no resource used twice. */
final class NodeValidator {
    static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]*");
    static final Pattern LOOPBACK = Pattern.compile("localhost|::1|127(\\.\\d{1,3}){3}");
    private static final int MAX_PORT = 65_535;

    private final Map<String, String> ownersByResource = new HashMap<>();
    private final Map<String, Long> shardCounts;
    private final int groupCount;

    private NodeValidator(List<NodeConfig> nodes) {
        long logNodeCount =
                nodes.stream().filter(LogNodeConfig.class::isInstance).count();
        require(
                logNodeCount > 0 && logNodeCount % NodeIds.REPLICA_COUNT == 0,
                "a cluster needs one or more log groups of %d nodes, but has %d log nodes",
                NodeIds.REPLICA_COUNT,
                logNodeCount);
        groupCount = (int) (logNodeCount / NodeIds.REPLICA_COUNT);
        shardCounts = nodes.stream()
                .filter(ServiceNodeConfig.class::isInstance)
                .map(ServiceNodeConfig.class::cast)
                .collect(groupingBy(ServiceNodeConfig::service, counting()));
    }

    static void validate(List<NodeConfig> nodes, Settings settings) {
        NodeValidator validator = new NodeValidator(nodes);
        for (NodeConfig node : nodes) {
            validator.validateResources(node);
            require(
                    settings.tlsEnabled() || settings.allowInsecureNetwork() || node.isOnLoopback(),
                    "node %s: host %s is not loopback, which requires tls_enabled or allow_insecure_network",
                    node.name(),
                    node.host());
            require(
                    settings.getUrlScheme().equals(node.getBaseUrl().getScheme()),
                    "node %s: URL %s must have the scheme %s, since tls_enabled is %s",
                    node.name(),
                    node.getBaseUrl(),
                    settings.getUrlScheme(),
                    settings.tlsEnabled());
            switch (node) {
                case LogNodeConfig logNode -> validator.validateLogNode(logNode);
                case SpareNodeConfig _ -> {}
                case JoinedNodeConfig joined ->
                    require(
                            NodeIds.isJoinedNode(joined.nodeId()),
                            "node %s: node_id %d is not that of a joined process",
                            node.name(),
                            joined.nodeId());
                case ServiceNodeConfig serviceNode -> validator.validateServiceNode(serviceNode);
            }
        }
    }

    /** The nodes that are not added must form a cluster by themselves. */
    static void validateAddedNodes(List<NodeConfig> nodes, List<String> addedNames, Settings settings) {
        Set<String> unknownNames = new TreeSet<>(addedNames);
        List<NodeConfig> initialNodes = new ArrayList<>();
        for (NodeConfig node : nodes) {
            if (!unknownNames.remove(node.name())) {
                initialNodes.add(node);
            }
        }
        require(unknownNames.isEmpty(), "added_nodes names unknown nodes: %s", unknownNames);
        try {
            validate(initialNodes, settings);
        } catch (InvalidConfigException e) {
            throw new InvalidConfigException("without added_nodes, " + e.getMessage(), e);
        }
    }

    /** JSON can give a null {@code zone}. */
    static void validateZoneName(String host, @Nullable String zone) {
        require(
                zone != null && NAME.matcher(zone).matches(),
                "the zone '%s' of host %s must match %s",
                String.valueOf(zone),
                host,
                NAME);
    }

    private void validateResources(NodeConfig node) {
        NodeConfig.requireValidName(node.name());
        claim(node, "name " + node.name());
        for (int port : node.getPorts()) {
            require(port > 0 && port <= MAX_PORT, "node %s: port %d is not in 1..%d", node.name(), port, MAX_PORT);
            claim(node, "port " + port + " on " + node.host());
        }
        require(
                node.dataDirectory().isAbsolute() && node.pidFile().isAbsolute(),
                "node %s: data_directory and pid_file must be absolute paths",
                node.name());
        claim(node, "data_directory " + node.dataDirectory().normalize() + " on " + node.host());
    }

    private void validateLogNode(LogNodeConfig node) {
        requireIndex(node, "group", node.group(), groupCount);
        requireIndex(node, "replica", node.replica(), NodeIds.REPLICA_COUNT);
        claim(node, "replica " + node.replica() + " of group " + node.group());
    }

    private void validateServiceNode(ServiceNodeConfig node) {
        requireIndex(node, "shard", node.shard(), shardCounts.getOrDefault(node.service(), 0L));
        requireIndex(node, "shard_id", node.shardId(), NodeIds.MAX_SHARDS);
        requireIndex(node, "log_group", node.logGroup(), groupCount);
        claim(node, "shard " + node.shard() + " of service " + node.service());
        claim(node, "shard_id " + node.shardId());
    }

    private void claim(NodeConfig node, String resource) {
        String owner = ownersByResource.putIfAbsent(resource, node.name());
        if (owner != null) {
            throw new InvalidConfigException("nodes " + owner + " and " + node.name() + " both have " + resource);
        }
    }

    private static void requireIndex(NodeConfig node, String member, int index, long count) {
        require(index >= 0 && index < count, "node %s: %s %d is not in 0..%d", node.name(), member, index, count - 1);
    }
}
