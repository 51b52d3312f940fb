package dev.untaint.server.replica;

import dev.untaint.config.LogNodeConfig;
import dev.untaint.config.NodeConfig;
import dev.untaint.replication.ReplicaFormatter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** Creates the empty logs of a log node on this machine. */
public final class LogFormatter {
    private LogFormatter() {}

    /** Returns whether it has created a log. Existing logs, and nodes of other roles, stay unchanged. */
    public static boolean formatNode(NodeConfig config) {
        if (!(config instanceof LogNodeConfig node)) {
            return false;
        }
        node.createDataDirectory();
        try {
            IncarnationFile.claimDirectory(node, getGroupDirectory(node));
            boolean hasCreatedMetadata = node.runsMetadataGroup()
                    && ReplicaFormatter.formatReplica(node.dataDirectory().resolve(NodeReplicas.METADATA_NAME));
            return ReplicaFormatter.formatReplica(getGroupDirectory(node)) || hasCreatedMetadata;
        } catch (IOException error) {
            throw new UncheckedIOException("cannot format node " + node.name() + ": " + error, error);
        }
    }

    /** Returns whether the replica of the node's log group has run, or has an imported history. */
    public static boolean hasData(LogNodeConfig node) throws IOException {
        return ReplicaFormatter.hasData(getGroupDirectory(node));
    }

    private static Path getGroupDirectory(LogNodeConfig node) {
        return node.dataDirectory().resolve(NodeReplicas.getGroupName(node.group()));
    }
}
