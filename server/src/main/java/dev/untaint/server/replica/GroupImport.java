package dev.untaint.server.replica;

import dev.untaint.config.LogNodeConfig;
import dev.untaint.control.group.GroupSnapshot;
import dev.untaint.control.group.ImportedStreams;
import dev.untaint.model.topology.Topology;
import dev.untaint.replication.CheckpointImport;
import dev.untaint.storage.SegmentHistory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** Gives a log node that has never run a history that was written without a cluster, as the benchmark does. */
public final class GroupImport {
    private GroupImport() {}

    /**
     * Saves the state of a group whose shards have all stopped gracefully, with nothing pending.
     *
     * @param endPositions the last position of each stream in {@code history}, by shard id
     * @param idLimitMillis no id in {@code history} is later
     */
    public static void writeCheckpoint(
            LogNodeConfig node,
            Topology topology,
            SegmentHistory history,
            Map<Integer, Long> endPositions,
            long idLimitMillis)
            throws IOException {
        GroupSnapshot snapshot =
                ImportedStreams.createSnapshot(node.group(), topology, history, endPositions, idLimitMillis);
        Path replicaDirectory = Files.createDirectories(node.dataDirectory()).resolve("log-" + node.group());
        CheckpointImport.writeFirstCheckpoint(replicaDirectory, directory -> {
            history.captureCheckpoint().writeTo(directory);
            new GroupSnapshotFiles(replicaDirectory).write(directory, snapshot);
        });
    }
}
