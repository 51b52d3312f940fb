package dev.untaint.config;

import static dev.untaint.config.InvalidConfigException.require;
import static java.util.stream.Collectors.groupingBy;

import dev.untaint.model.id.NodeIds;
import java.util.List;

/** Refuses a layout in which the loss of one zone stops a log group, or a service with several nodes. */
final class ZoneValidator {
    private ZoneValidator() {}

    static void validate(ClusterFile cluster) {
        // A joined process's copy has the spares in the positions of the nodes that they replaced, and no user edits
        // it.
        if (cluster.hostZones().isEmpty() || cluster.nodes().stream().anyMatch(JoinedNodeConfig.class::isInstance)) {
            return;
        }
        for (NodeConfig node : cluster.nodes()) {
            require(
                    !cluster.getZone(node).isEmpty(),
                    "node %s: host_zones has no zone for host %s",
                    node.name(),
                    node.host());
        }
        cluster.getLogNodes().stream()
                .collect(groupingBy(LogNodeConfig::group))
                .forEach((group, replicas) -> require(
                        listZones(cluster, replicas).size() == NodeIds.REPLICA_COUNT,
                        "log group %d needs a zone for each of its %d replicas, but is only in the zones %s",
                        group,
                        NodeIds.REPLICA_COUNT,
                        listZones(cluster, replicas)));
        cluster.getServiceNodes().stream()
                .collect(groupingBy(ServiceNodeConfig::service))
                .forEach((service, nodes) -> require(
                        nodes.size() == 1 || listZones(cluster, nodes).size() > 1,
                        "service %s needs nodes in at least 2 zones, but all %d are in zone %s",
                        service,
                        nodes.size(),
                        cluster.getZone(nodes.getFirst())));
    }

    private static List<String> listZones(ClusterFile cluster, List<? extends NodeConfig> nodes) {
        return nodes.stream().map(cluster::getZone).distinct().toList();
    }
}
