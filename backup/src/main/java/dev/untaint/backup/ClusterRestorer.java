package dev.untaint.backup;

import dev.untaint.backup.format.Repository;
import dev.untaint.config.ClusterFile;
import dev.untaint.config.ConfigJson;
import dev.untaint.config.InvalidConfigException;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.RestoreSource;
import dev.untaint.control.lineage.LogIds;
import dev.untaint.launcher.RestoredLayout;
import dev.untaint.model.id.Timestamps;
import dev.untaint.server.replica.LogRestorer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.file.PathUtils;

/** Creates a new cluster from a backup. It starts no node, and never contacts the original cluster. */
public final class ClusterRestorer {
    private static final String PLAN_FILE_NAME = "restore.json";
    private static final int MAX_CONCURRENT_GROUPS = 4;

    /**
     * What all hosts must agree on, so that their replicas are equal. Only the audit log gets {@code restoreMillis}.
     */
    record Plan(String manifest, long restoreMillis) {}

    private ClusterRestorer() {}

    /** Creates a cluster on loopback in the empty or absent {@code directory}, which a failure leaves empty. */
    public static void restoreCluster(Backup backup, Path directory, int basePort)
            throws IOException, InterruptedException {
        createCluster(backup, directory, basePort, true);
    }

    /** As {@link #restoreCluster}, without any data. {@link #restoreNodes} adds that, after the hosts are edited. */
    public static void restoreConfig(Backup backup, Path directory, int basePort)
            throws IOException, InterruptedException {
        createCluster(backup, directory, basePort, false);
    }

    /** Creates the data of log nodes on this host. {@code directory} has the files of {@link #restoreConfig}. */
    public static void restoreNodes(Repository repository, Path directory, List<String> nodeNames)
            throws IOException, InterruptedException {
        Plan plan = ConfigJson.convert(ConfigJson.readObject(directory.resolve(PLAN_FILE_NAME)), Plan.class);
        ClusterFile cluster = ClusterFile.read(directory.resolve(ClusterFile.FILE_NAME));
        List<LogNodeConfig> nodes =
                nodeNames.stream().distinct().map(cluster::getLogNode).toList();
        Backup backup = new Backup(repository, plan.manifest);
        ClusterFile original = backup.readClusterFile();
        if (cluster.clusterId().equals(original.clusterId())
                || !cluster.describeDataProperties().equals(original.describeDataProperties())) {
            throw new InvalidConfigException(directory.resolve(ClusterFile.FILE_NAME)
                    + " must keep the cluster_id, the shards and the log groups that the restore has written");
        }
        for (LogNodeConfig node : nodes) {
            LogRestorer.requireUnused(node);
            node.createDataDirectory();
        }
        LogRestorer.Metadata metadata =
                readMetadata(backup, original, plan, nodes.getFirst().dataDirectory());
        List<RestoreSource> sources = listSources(backup, original, metadata);
        if (!cluster.restoredFrom().equals(sources)) {
            throw new InvalidConfigException(directory.resolve(ClusterFile.FILE_NAME)
                    + " must keep the restored_from that `backup restore --config-only` of this release writes");
        }
        restoreGroups(backup, cluster, nodes, metadata);
    }

    private static void createCluster(Backup backup, Path directory, int basePort, boolean hasData)
            throws IOException, InterruptedException {
        if (Files.exists(directory) && !PathUtils.isEmptyDirectory(directory)) {
            throw new InvalidConfigException(directory + " is not empty; a restore needs a new directory");
        }
        ClusterFile original = backup.readClusterFile();
        Plan plan = new Plan(backup.getName(), System.currentTimeMillis());
        Path root = Files.createDirectories(directory).toRealPath();
        try {
            LogRestorer.Metadata metadata = readMetadata(backup, original, plan, root);
            RestoredLayout layout = RestoredLayout.create(
                    original, metadata.layout(), listSources(backup, original, metadata), root, basePort);
            if (hasData) {
                layout.requireFreePorts();
                restoreGroups(backup, layout.clusterFile(), layout.clusterFile().getLogNodes(), metadata);
            }
            ConfigJson.write(root.resolve(PLAN_FILE_NAME), plan);
            layout.writeFiles();
        } catch (IOException | InterruptedException | RuntimeException error) {
            FileUtils.cleanDirectory(root.toFile());
            throw error;
        }
    }

    /** A shard's clock may be ahead of the coordinator's, which gave the backup its time. */
    private static long getIdLimitMillis(Backup backup) {
        return backup.getTime().toEpochMilli() + Timestamps.MAX_SKEW_MILLIS;
    }

    private static List<RestoreSource> listSources(Backup backup, ClusterFile original, LogRestorer.Metadata metadata) {
        List<RestoreSource> sources = new ArrayList<>(original.restoredFrom());
        sources.add(new RestoreSource(original.clusterId(), getIdLimitMillis(backup), metadata.epoch()));
        return sources;
    }

    private static LogRestorer.Metadata readMetadata(Backup backup, ClusterFile original, Plan plan, Path scratch)
            throws IOException {
        return LogRestorer.readMetadata(
                backup.openLog(LogIds.METADATA),
                original.toTopology(),
                getIdLimitMillis(backup),
                plan.restoreMillis,
                "cluster " + original.clusterId() + " at " + backup.getTime(),
                scratch);
    }

    private static void restoreGroups(
            Backup backup, ClusterFile cluster, List<LogNodeConfig> nodes, LogRestorer.Metadata metadata)
            throws IOException, InterruptedException {
        Tasks.runAll(
                nodes.stream()
                        .collect(Collectors.groupingBy(LogNodeConfig::group))
                        .entrySet(),
                MAX_CONCURRENT_GROUPS,
                group -> {
                    LogRestorer.restoreNodes(cluster, group.getValue(), backup.openLog(group.getKey()), metadata);
                    return group;
                });
    }
}
