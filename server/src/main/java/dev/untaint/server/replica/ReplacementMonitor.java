package dev.untaint.server.replica;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.ClusterFileWatcher;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.NodeConfig;
import dev.untaint.config.Spares;
import dev.untaint.control.coordinator.CommandResult;
import dev.untaint.control.coordinator.Coordinator;
import dev.untaint.control.coordinator.MetadataCommand;
import dev.untaint.control.lineage.LogIds;
import dev.untaint.control.membership.DiskReport;
import dev.untaint.control.membership.NodeReport;
import dev.untaint.control.membership.ReplacementPlanner;
import dev.untaint.control.membership.ReplacementVerifier;
import dev.untaint.model.id.NodeIds;
import dev.untaint.model.placement.Replacement;
import dev.untaint.model.placement.ReplacementTable;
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
 * <p>Any node's disk may be from an earlier cluster, so a {@link ReplacementVerifier} decides what counts.
 */
public final class ReplacementMonitor implements AutoCloseable {
    public static final String REPORT_PATH = "/health/replica";

    private static final Logger LOG = LoggerFactory.getLogger(ReplacementMonitor.class);
    private static final long OWNER_TIMEOUT_MILLIS = 5_000;

    private final NodeConfig config;
    private final String nodeName;
    private final ReplacementVerifier verifier = new ReplacementVerifier();
    private final ReplacementFile tableFile;
    private final ClusterFileWatcher watcher;
    private @Nullable NodeProber prober;
    private ReplacementPlanner planner = new ReplacementPlanner();
    private volatile String diskError = "";
    private volatile DiskReport disk = DiskReport.EMPTY;
    private volatile ReplacementTable table;
    private volatile List<String> unreachableNames = List.of();

    public ReplacementMonitor(Path clusterFile, NodeConfig node) throws IOException {
        config = node;
        nodeName = node.name();
        tableFile = new ReplacementFile(node.dataDirectory());
        table = tableFile.readTable();
        watcher = ClusterFileWatcher.start(clusterFile, _ -> {});
    }

    /** Returns why this unused spare cannot take over a replica, or an empty string. */
    public String getDiskError() {
        return diskError;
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
                watcher.getCurrent().clusterId(), nodeName, isReady, unreachableNames, appliedTable, disk);
    }

    /** Does nothing in a cluster without spares. {@code replicas} is null unless the node runs any. */
    public void runRound(@Nullable NodeReplicas replicas) throws IOException {
        if (watcher.getCurrent().getSpareNodes().isEmpty()) {
            return;
        }
        if (!(config instanceof LogNodeConfig) && table.findBySpare(nodeName) == null) {
            checkDisk();
        }
        if (prober == null) {
            prober = new NodeProber(watcher.getCurrent());
        }
        ReplacementTable decidedTable = replicas != null && replicas.isCurrent(LogIds.METADATA)
                ? callCoordinator(replicas, Coordinator::getReplacements, ReplacementTable.EMPTY)
                : ReplacementTable.EMPTY;
        saveTable(table.merge(decidedTable));
        boolean isLeader = callCoordinator(replicas, Coordinator::isLeader, false);
        ReplacementTable probedTable = table;
        ClusterFile cluster = getClusterFile(probedTable);
        Map<String, NodeConfig> targets = selectTargets(cluster, isLeader);
        Map<String, NodeReport> reports = prober.probeNodes(targets.values());
        unreachableNames = targets.keySet().stream()
                .filter(name -> !reports.containsKey(name))
                .toList();
        verifyTable(replicas, decidedTable, reports);
        if (isLeader) {
            int groupCount = callCoordinator(
                    replicas,
                    coordinator -> coordinator.getLayoutStatus().topology().getGroupCount(),
                    0);
            // A group that is only in the file may never have started.
            List<LogNodeConfig> logNodes = cluster.getLogNodes().stream()
                    .filter(node -> node.group() < groupCount)
                    .toList();
            var round = new ReplacementPlanner.Round(
                    probedTable,
                    toPlannerNodes(cluster, logNodes),
                    toPlannerNodes(cluster, cluster.getSpareNodes()),
                    reports);
            proposeReplacement(replicas, cluster, round);
        } else {
            planner = new ReplacementPlanner();
        }
    }

    /** Returns whether this node is a spare with a confirmed replacement. Only the thread that runs rounds may call. */
    public boolean isOwnReplacementConfirmed() {
        Replacement replacement = table.findBySpare(nodeName);
        return replacement != null && verifier.isConfirmed(replacement);
    }

    /** Returns the replacements that services' processes may rely on, or null while this node cannot tell. */
    public @Nullable ReplacementTable findProvenTable() {
        DiskReport current = disk;
        return current.isCurrent() ? current.provenTable() : null;
    }

    @Override
    public void close() {
        watcher.close();
        if (prober != null) {
            prober.close();
        }
    }

    /** An unused spare has no other reason to write. */
    private void checkDisk() throws IOException {
        try {
            tableFile.writeTable(table);
            diskError = "";
        } catch (IOException error) {
            diskError = "cannot write to data_directory " + config.dataDirectory() + ": " + error;
            disk = DiskReport.FAILED;
            throw error;
        }
    }

    private void verifyTable(
            @Nullable NodeReplicas replicas, ReplacementTable decidedTable, Map<String, NodeReport> reports)
            throws IOException {
        Replacement ownReplacement = table.findBySpare(nodeName);
        int group = config instanceof LogNodeConfig logNode
                ? logNode.group()
                : ownReplacement == null ? DiskReport.NO_GROUP : NodeIds.getGroup(ownReplacement.nodeId());
        boolean isCurrent = replicas != null && replicas.isCurrent(group);
        Path logDirectory = config.dataDirectory().resolve(NodeReplicas.getGroupName(group));
        long lastUseMillis = RaftReplica.readLastUseMillis(logDirectory);
        List<Long> termIds = RaftReplica.readTermIds(logDirectory);
        NodeReport probed = reports.get(nodeName);
        var own = new NodeReport(
                watcher.getCurrent().clusterId(),
                nodeName,
                probed != null && probed.isReady(),
                unreachableNames,
                table,
                new DiskReport(group, isCurrent, lastUseMillis, termIds, verifier.getProvenTable(), false));
        // In the first round, this node does not listen yet.
        Map<String, NodeReport> allReports = new HashMap<>(reports);
        allReports.put(nodeName, own);
        saveTable(verifier.updateTable(decidedTable, own, allReports.values()));
        disk = new DiskReport(group, isCurrent, lastUseMillis, termIds, verifier.getProvenTable(), false);
    }

    private Map<String, NodeConfig> selectTargets(ClusterFile cluster, boolean isLeader) {
        int group = cluster.getLogNodes().stream()
                .filter(node -> node.name().equals(nodeName))
                .mapToInt(LogNodeConfig::group)
                .findFirst()
                .orElse(NodeIds.METADATA_GROUP);
        Map<String, NodeConfig> targets = new LinkedHashMap<>();
        (isLeader ? cluster.getLogNodes() : cluster.getLogNodes(group)).forEach(node -> targets.put(node.name(), node));
        cluster.getLogNodes(NodeIds.METADATA_GROUP).forEach(node -> targets.put(node.name(), node));
        watcher.getCurrent().getSpareNodes().forEach(node -> targets.put(node.name(), node));
        // The nodes that an unproven replacement has replaced may refute it.
        table.filter(saved -> !verifier.getProvenTable().contains(saved)).replacements().stream()
                .flatMap(saved -> watcher.getCurrent().getLogNodes(NodeIds.getGroup(saved.nodeId())).stream())
                .forEach(node -> targets.put(node.name(), node));
        return targets;
    }

    private void saveTable(ReplacementTable next) throws IOException {
        if (!next.equals(table)) {
            tableFile.writeTable(next);
            table = next;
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

    private static List<ReplacementPlanner.Node> toPlannerNodes(ClusterFile cluster, List<? extends NodeConfig> nodes) {
        return nodes.stream()
                .map(node ->
                        new ReplacementPlanner.Node(node.name(), node.host(), cluster.getZone(node), node.getNodeId()))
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
