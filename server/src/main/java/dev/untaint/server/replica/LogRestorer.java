package dev.untaint.server.replica;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.LogNodeConfig;
import dev.untaint.control.coordinator.MetadataRestorer;
import dev.untaint.control.coordinator.MetadataSnapshot;
import dev.untaint.control.group.GroupRestorer;
import dev.untaint.control.group.GroupSnapshot;
import dev.untaint.model.repair.Policy;
import dev.untaint.model.spill.MemoryBudget;
import dev.untaint.model.topology.LayoutState;
import dev.untaint.model.topology.Topology;
import dev.untaint.replication.CheckpointImport;
import dev.untaint.replication.DurableFiles;
import dev.untaint.replication.LogPosition;
import dev.untaint.storage.SegmentHistory;
import dev.untaint.transport.MappedSpillFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.commons.io.FileUtils;

/**
 * Creates the replicas of a restored cluster from a checkpoint and the commands after it. Equal arguments give equal
 * states, so each host can create its own. A replica's directory appears only once it is complete.
 */
public final class LogRestorer {
    private static final String STAGING_SUFFIX = ".restoring";
    private static final String REPLICA_NAME = "replica";

    /** The content of one log in a backup. */
    public interface Source {
        /** Creates the checkpoint's files in the empty {@code directory}. They need no fsync. */
        void readCheckpoint(Path directory) throws IOException;

        /** Passes on the commands after the checkpoint, in order. */
        void readCommands(Consumer<byte[]> consumer) throws IOException;

        /** Returns the entry of the last command. Later terms must exceed its term, since stamps contain them. */
        LogPosition getEnd();
    }

    /** The first state of the metadata group, on which that of each log group depends. */
    public record Metadata(MetadataSnapshot snapshot, LayoutState layout, Policy policy, int epoch, LogPosition end) {}

    private LogRestorer() {}

    /** {@code scratchDirectory} must exist, and gets its earlier content back. */
    public static Metadata readMetadata(
            Source source,
            Topology initialTopology,
            long idLimitMillis,
            long restoreMillis,
            String backupName,
            Path scratchDirectory)
            throws IOException {
        Path directory = Files.createTempDirectory(scratchDirectory, NodeReplicas.METADATA_NAME);
        try {
            source.readCheckpoint(directory);
            var restorer = new MetadataRestorer(initialTopology, MetadataMachine.readSnapshot(directory));
            source.readCommands(restorer::applyCommand);
            MetadataSnapshot snapshot = restorer.finishRestore(idLimitMillis, restoreMillis, backupName);
            return new Metadata(
                    snapshot, restorer.getLayout(), restorer.getPolicy(), restorer.getEpoch(), source.getEnd());
        } finally {
            FileUtils.deleteDirectory(directory.toFile());
        }
    }

    /** Throws if {@code node} has a replica, even an empty one. */
    public static void requireUnused(LogNodeConfig node) throws IOException {
        if (Files.exists(getGroupDirectory(node)) || Files.exists(getMetadataDirectory(node))) {
            throw new IOException("data_directory " + node.dataDirectory() + " of " + node.name() + " is not empty");
        }
    }

    /** Creates the replicas of {@code nodes}, which belong to one group. {@code source} is that group's log. */
    public static void restoreNodes(ClusterFile cluster, List<LogNodeConfig> nodes, Source source, Metadata metadata)
            throws IOException {
        nodes.forEach(LogNodeConfig::createDataDirectory);
        LogNodeConfig first = nodes.getFirst();
        createReplica(getGroupDirectory(first), staging -> restoreGroup(cluster, first, source, metadata, staging));
        for (LogNodeConfig node : nodes.subList(1, nodes.size())) {
            // With hard links, one corrupt page would be corrupt on every replica.
            createReplica(
                    getGroupDirectory(node),
                    staging -> DurableFiles.copyDirectory(getGroupDirectory(first), staging.resolve(REPLICA_NAME)));
        }
        for (LogNodeConfig node : nodes) {
            if (node.runsMetadataGroup()) {
                createReplica(
                        getMetadataDirectory(node),
                        staging -> CheckpointImport.writeFirstCheckpoint(
                                staging.resolve(REPLICA_NAME),
                                directory -> MetadataMachine.writeSnapshot(directory, metadata.snapshot),
                                metadata.end));
            }
        }
    }

    private interface ReplicaWriter {
        /** Creates {@link #REPLICA_NAME} in {@code stagingDirectory}. */
        void writeReplica(Path stagingDirectory) throws IOException;
    }

    private static void createReplica(Path directory, ReplicaWriter writer) throws IOException {
        Path staging = directory.resolveSibling(directory.getFileName() + STAGING_SUFFIX);
        FileUtils.deleteDirectory(staging.toFile());
        try {
            writer.writeReplica(Files.createDirectory(staging));
            DurableFiles.publishPath(staging.resolve(REPLICA_NAME), directory);
        } finally {
            FileUtils.deleteDirectory(staging.toFile());
        }
    }

    private static void restoreGroup(
            ClusterFile cluster, LogNodeConfig node, Source source, Metadata metadata, Path staging)
            throws IOException {
        Path checkpointDirectory = Files.createDirectory(staging.resolve("checkpoint"));
        Path workingDirectory = Files.createDirectory(staging.resolve("work"));
        source.readCheckpoint(checkpointDirectory);
        GroupSnapshotFiles files = new GroupSnapshotFiles(workingDirectory);
        GroupSnapshot snapshot = files.read(
                checkpointDirectory,
                new MemoryBudget(Runtime.getRuntime().maxMemory() / 2, () -> new MappedSpillFile(staging)));
        AtomicReference<Supplier<Topology>> topology = new AtomicReference<>(cluster::toTopology);
        CompletableFuture<Throwable> failure = new CompletableFuture<>();
        try (SegmentHistory history = SegmentHistory.open(
                workingDirectory,
                checkpointDirectory,
                () -> Objects.requireNonNull(topology.get()).get(),
                cluster.settings().trackingEnabled(),
                failure::complete)) {
            var restorer = new GroupRestorer(node.group(), cluster.toTopology(), snapshot, history);
            topology.set(restorer::getTopology);
            source.readCommands(restorer::applyCommand);
            GroupSnapshot restored = restorer.finishRestore(metadata.policy);
            CheckpointImport.writeFirstCheckpoint(
                    staging.resolve(REPLICA_NAME),
                    GroupMachine.createCheckpoint(history.captureCheckpoint(), files, restored),
                    source.getEnd());
        }
        if (failure.isDone()) {
            throw new IOException("cannot write the history of " + node.name() + ": " + failure.join(), failure.join());
        }
    }

    private static Path getGroupDirectory(LogNodeConfig node) {
        return node.dataDirectory().resolve(NodeReplicas.getGroupName(node.group()));
    }

    private static Path getMetadataDirectory(LogNodeConfig node) {
        return node.dataDirectory().resolve(NodeReplicas.METADATA_NAME);
    }
}
