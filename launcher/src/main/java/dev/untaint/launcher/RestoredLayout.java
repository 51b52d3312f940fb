package dev.untaint.launcher;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.ConfigJson;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.RestoreSource;
import dev.untaint.config.ServiceNodeConfig;
import dev.untaint.config.Settings;
import dev.untaint.model.topology.LayoutChange;
import dev.untaint.model.topology.LayoutState;
import dev.untaint.model.topology.ShardInfo;
import dev.untaint.model.topology.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * The files of a cluster that is restored from a backup. It has the original's shards and log groups, on loopback. Its
 * cluster id, token, certificates and paths are new, so neither cluster accepts the other's nodes.
 */
public record RestoredLayout(ClusterDirectory directory, ClusterSpec spec, ClusterFile clusterFile) {
    private static final String HOST = "127.0.0.1";

    /** {@code layout} may have services that {@code original} lacks. {@code directory} is a real path. */
    public static RestoredLayout create(
            ClusterFile original, LayoutState layout, List<RestoreSource> sources, Path directory, int basePort) {
        Settings settings = original.settings()
                .withOverrides(Map.of("tls_directory", Settings.DEFAULTS.tlsDirectory(), "bind_host", ""));
        var allocator = new NodeAllocator(
                settings.getUrlScheme(), directory.resolve("data"), directory.resolve("run"), _ -> basePort);
        Topology initial = original.toTopology();
        List<NodeConfig> nodes = new ArrayList<>();
        List<String> addedNames = new ArrayList<>();
        for (LogNodeConfig node : original.getLogNodes()) {
            nodes.add(allocator.createLogNode(node.group(), node.replica(), HOST));
            if (node.group() >= initial.getGroupCount()) {
                addedNames.add(nodes.getLast().name());
            }
        }
        List<LayoutChange> changes = new ArrayList<>(layout.changes());
        if (layout.transfer() != null) {
            changes.add(layout.transfer().change());
        }
        Map<String, String> applicationSettings = new TreeMap<>(original.applicationSettings());
        for (LayoutChange change : changes) {
            // A file that has the service also has its settings, which may have changed since.
            if (change instanceof LayoutChange.AddService service
                    && original.getServiceNodes().stream()
                            .noneMatch(node -> node.service().equals(service.service()))) {
                service.settings().forEach(setting -> applicationSettings.put(setting.name(), setting.value()));
            }
        }
        Map<Integer, ServiceNodeConfig> originalNodes =
                original.getServiceNodes().stream().collect(Collectors.toMap(ServiceNodeConfig::shardId, node -> node));
        for (ShardInfo shard : listShards(original, initial.withChanges(changes))) {
            ServiceNodeConfig node = originalNodes.get(shard.id());
            nodes.add(
                    node == null
                            ? allocator.createServiceNode(shard, HOST)
                            : allocator.createServiceNode(node.name(), node.toShardInfo(), HOST));
            if (initial.findShard(shard.id()) == null) {
                addedNames.add(nodes.getLast().name());
            }
        }
        for (int index = 0; index < original.getSpareNodes().size(); index++) {
            nodes.add(allocator.createSpareNode(index, HOST));
        }
        var file = new ClusterFile(
                UUID.randomUUID().toString(),
                original.application(),
                applicationSettings,
                settings,
                directory.resolve("admin.token"),
                nodes,
                addedNames,
                Map.of(),
                sources,
                "");
        return new RestoredLayout(new ClusterDirectory(directory), createSpec(file, basePort), file);
    }

    /** The node of a cancelled split is in no layout, but its shard id stays reserved. */
    private static List<ShardInfo> listShards(ClusterFile original, Topology topology) {
        List<ShardInfo> shards = new ArrayList<>(topology.getShards());
        for (ServiceNodeConfig node : original.getServiceNodes()) {
            ShardInfo unused = node.toShardInfo();
            if (shards.stream()
                    .noneMatch(shard ->
                            shard.id() == unused.id() || shard.getName().equals(unused.getName()))) {
                shards.add(unused);
            }
        }
        return shards;
    }

    private static ClusterSpec createSpec(ClusterFile file, int basePort) {
        Topology initial = file.toTopology();
        ClusterSpec.Builder builder = ClusterSpec.builder(file.application())
                .applicationSettings(file.applicationSettings())
                .settings(ConfigJson.toObject(file.settings()).properties().stream()
                        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)))
                .logGroupCount(initial.getGroupCount())
                .logSpareCount(file.getSpareNodes().size())
                .basePort(basePort);
        initial.getShards().stream()
                .collect(Collectors.groupingBy(ShardInfo::service, LinkedHashMap::new, Collectors.summingInt(_ -> 1)))
                .forEach(builder::service);
        return builder.build();
    }

    /** Throws {@link LaunchException} if a port is in use. */
    public void requireFreePorts() {
        clusterFile.nodes().forEach(Ports::requireFree);
    }

    /** Formats no log, so a log node without restored data cannot start an empty cluster. */
    public void writeFiles() throws IOException {
        directory.writeSpecAndSecrets(spec, clusterFile);
        clusterFile.write(directory.getClusterFilePath());
    }
}
