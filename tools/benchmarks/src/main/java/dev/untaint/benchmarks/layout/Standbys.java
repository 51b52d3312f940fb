package dev.untaint.benchmarks.layout;

import dev.untaint.config.ServiceNodeConfig;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Chooses the nodes that get a generated copy of each shard's store. The coordinator prefers them as standbys. */
public final class Standbys {
    private Standbys() {}

    /**
     * Returns the standby of each shard id whose service has several nodes. Neighbours back up each other, so if their
     * zones take turns, the load of a lost zone goes to both others.
     *
     * @param getDomain returns a node's zone or host
     */
    public static Map<Integer, ServiceNodeConfig> select(
            List<ServiceNodeConfig> nodes, Function<ServiceNodeConfig, String> getDomain) {
        Map<Integer, ServiceNodeConfig> standbys = new HashMap<>();
        Map<Integer, Integer> copyCounts = new HashMap<>();
        Map<String, List<ServiceNodeConfig>> nodesByService =
                nodes.stream().collect(Collectors.groupingBy(ServiceNodeConfig::service));
        for (ServiceNodeConfig owner : nodes) {
            nodesByService.getOrDefault(owner.service(), List.of()).stream()
                    .filter(node -> node.shardId() != owner.shardId())
                    .min(Comparator.comparing((ServiceNodeConfig node) ->
                                    getDomain.apply(node).equals(getDomain.apply(owner)))
                            .thenComparingInt(node -> copyCounts.getOrDefault(node.shardId(), 0))
                            .thenComparingInt(node -> Math.abs(node.shard() - (owner.shard() ^ 1))))
                    .ifPresent(standby -> {
                        standbys.put(owner.shardId(), standby);
                        copyCounts.merge(standby.shardId(), 1, Integer::sum);
                    });
        }
        return standbys;
    }
}
