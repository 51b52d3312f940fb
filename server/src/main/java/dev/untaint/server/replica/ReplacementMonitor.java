package dev.untaint.server.replica;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.ClusterFileWatcher;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.Spares;
import dev.untaint.core.cluster.NodeIds;
import dev.untaint.core.coordinator.CommandResult;
import dev.untaint.core.coordinator.Coordinator;
import dev.untaint.core.coordinator.MetadataCommand;
import dev.untaint.core.replacement.NodeReport;
import dev.untaint.core.replacement.Replacement;
import dev.untaint.core.replacement.ReplacementConfirmation;
import dev.untaint.core.replacement.ReplacementPlanner;
import dev.untaint.core.replacement.ReplacementTable;
import dev.untaint.replication.RaftReplica;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the {@link ReplacementTable} of a log node or a spare. Each round probes the spares, the node's group and the
 * metadata group, and merges their tables. The metadata group's leader probes all nodes, and proposes the replacements.
 * A table takes effect only once it is fsynced. One thread at a time runs rounds, and any may read.
 *
 * <p>A spare's disk may be from an earlier cluster. So the table of a spare that is unused according to this node is
 * merged only if a majority of that spare's group reports its replacement.
 */
public final class ReplacementMonitor implements AutoCloseable {
    public static final String REPORT_PATH = "/health/replica";

    private static final Logger LOG = LoggerFactory.getLogger(ReplacementMonitor.class);
    private static final long OWNER_TIMEOUT_MILLIS = 5_000;

    private final String nodeName;
    private final Path dataDirectory;
    private final ReplacementFile tableFile;
    private final ClusterFileWatcher watcher;
    private @Nullable NodeProber prober;
    private ReplacementPlanner planner = new ReplacementPlanner();
    private Map<String, NodeReport> lastReports = Map.of();
    private volatile ReplacementTable table;
    private volatile List<String> unreachableNames = List.of();
    private volatile long lastUseMillis;

    public ReplacementMonitor(Path clusterFile, NodeConfig node) throws IOException {
        nodeName = node.name();
        dataDirectory = node.dataDirectory();
        tableFile = new ReplacementFile(node.dataDirectory());
        table = tableFile.readTable();
        watcher = ClusterFileWatcher.start(clusterFile, _ -> {});
    }

    public ReplacementTable getTable() {
        return table;
    }

    /** Returns the cluster file with the replacements of {@code replacements} applied. */
    public ClusterFile getClusterFile(ReplacementTable replacements) {
        return Spares.applyReplacements(watcher.getCurrent(), replacements);
    }

    /** {@code isReady} refers to the role that the node has under {@code appliedTable}. */
    public NodeReport createReport(boolean isReady, ReplacementTable appliedTable) {
        return new NodeReport(
                watcher.getCurrent().clusterId(), nodeName, isReady, unreachableNames, appliedTable, lastUseMillis);
    }

    /** Does nothing in a cluster without spares. {@code replicas} is null unless the node runs any. */
    public void runRound(@Nullable NodeReplicas replicas) throws IOException {
        if (watcher.getCurrent().getSpareNodes().isEmpty()) {
            return;
        }
        if (prober == null) {
            prober = new NodeProber(watcher.getCurrent());
        }
        mergeTable(callCoordinator(replicas, Coordinator::getReplacements, ReplacementTable.EMPTY));
        boolean isLeader = callCoordinator(replicas, Coordinator::isLeader, false);
        ReplacementTable probedTable = table;
        ClusterFile cluster = getClusterFile(probedTable);
        Map<String, NodeConfig> targets = selectTargets(cluster, isLeader);
        Map<String, NodeReport> reports = prober.probeNodes(targets.values());
        unreachableNames = targets.keySet().stream()
                .filter(name -> !reports.containsKey(name))
                .toList();
        lastUseMillis =
                RaftReplica.readLastUseMillis(dataDirectory.resolve(NodeReplicas.getGroupName(getGroup(cluster))));
        lastReports = new HashMap<>(reports);
        // In the first round, this node does not listen yet.
        lastReports.put(nodeName, createReport(false, probedTable));
        mergeTable(reports.values().stream()
                .filter(report -> isTrusted(report, cluster))
                .map(NodeReport::table)
                .reduce(table, ReplacementTable::merge));
        if (isLeader) {
            var round = new ReplacementPlanner.Round(
                    probedTable,
                    toPlannerNodes(cluster.getLogNodes()),
                    toPlannerNodes(cluster.getSpareNodes()),
                    reports);
            proposeReplacement(replicas, cluster, round);
        } else {
            planner = new ReplacementPlanner();
        }
    }

    /**
     * Returns whether, in the last round, another replica of its group reported the replacement that {@code spareName}
     * has in {@code claimedTable}. Only the thread that runs rounds may call.
     */
    public boolean isConfirmedByPeer(String spareName, ReplacementTable claimedTable) {
        Replacement replacement = claimedTable.findBySpare(spareName);
        if (replacement == null) {
            return false;
        }
        List<String> peerNames =
                getClusterFile(claimedTable).getLogNodes(NodeIds.getGroup(replacement.nodeId())).stream()
                        .map(LogNodeConfig::name)
                        .filter(name -> !name.equals(spareName))
                        .toList();
        return ReplacementConfirmation.isConfirmed(replacement, peerNames, lastReports.values());
    }

    @Override
    public void close() {
        watcher.close();
        if (prober != null) {
            prober.close();
        }
    }

    private boolean isTrusted(NodeReport report, ClusterFile cluster) {
        return cluster.getSpareNodes().stream().noneMatch(spare -> spare.name().equals(report.name()))
                || isConfirmedByPeer(report.name(), report.table());
    }

    /** An unused spare counts as a node of the metadata group. */
    private int getGroup(ClusterFile cluster) {
        return cluster.getLogNodes().stream()
                .filter(node -> node.name().equals(nodeName))
                .mapToInt(LogNodeConfig::group)
                .findFirst()
                .orElse(NodeIds.METADATA_GROUP);
    }

    private Map<String, NodeConfig> selectTargets(ClusterFile cluster, boolean isLeader) {
        int group = getGroup(cluster);
        Map<String, NodeConfig> targets = new LinkedHashMap<>();
        (isLeader ? cluster.getLogNodes() : cluster.getLogNodes(group)).forEach(node -> targets.put(node.name(), node));
        cluster.getLogNodes(NodeIds.METADATA_GROUP).forEach(node -> targets.put(node.name(), node));
        watcher.getCurrent().getSpareNodes().forEach(node -> targets.put(node.name(), node));
        return targets;
    }

    private void mergeTable(ReplacementTable other) throws IOException {
        ReplacementTable merged = table.merge(other);
        if (!merged.equals(table)) {
            tableFile.writeTable(merged);
            table = merged;
        }
    }

    private void proposeReplacement(
            @Nullable NodeReplicas replicas, ClusterFile cluster, ReplacementPlanner.Round round) {
        long timeoutSeconds = cluster.settings().replicaReplacementSeconds();
        Replacement replacement = planner.planReplacement(
                round, TimeUnit.NANOSECONDS.toMillis(System.nanoTime()), TimeUnit.SECONDS.toMillis(timeoutSeconds));
        if (replacement == null || replicas == null) {
            return;
        }
        String description = "%s has been unreachable for %d s; replacing it with %s"
                .formatted(cluster.getNode(replacement.nodeId()).name(), timeoutSeconds, replacement.spareName());
        replicas.getOwnerExecutor().execute(() -> {
            Coordinator coordinator = replicas.findCoordinator();
            if (coordinator != null) {
                coordinator.submit(new MetadataCommand.ReplaceReplica(replacement), result -> {
                    if (result instanceof CommandResult.Accepted) {
                        LOG.warn("{}", description);
                    }
                });
            }
        });
    }

    private static List<ReplacementPlanner.Node> toPlannerNodes(List<? extends NodeConfig> nodes) {
        return nodes.stream()
                .map(node -> new ReplacementPlanner.Node(node.name(), node.host(), node.getNodeId()))
                .toList();
    }

    /** Returns {@code fallback} if the node has no replica of the metadata group, or its owner thread is stalled. */
    private static <T> T callCoordinator(@Nullable NodeReplicas replicas, Function<Coordinator, T> query, T fallback) {
        if (replicas == null) {
            return fallback;
        }
        return CompletableFuture.supplyAsync(
                        () -> {
                            Coordinator coordinator = replicas.findCoordinator();
                            return coordinator == null ? fallback : query.apply(coordinator);
                        },
                        replicas.getOwnerExecutor())
                .completeOnTimeout(fallback, OWNER_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .join();
    }
}
