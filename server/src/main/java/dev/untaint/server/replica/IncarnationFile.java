package dev.untaint.server.replica;

import dev.untaint.config.LogNodeConfig;
import dev.untaint.replication.DurableFiles;
import dev.untaint.replication.ReplicaFormatter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Binds a log node's data directory to one addition of its group. After a restore from before that addition, the same
 * group can be added again. Its earlier disks would then be evidence of a loss, and bring back an abandoned layout.
 */
final class IncarnationFile {
    private static final String FILE_NAME = "incarnation";

    private IncarnationFile() {}

    /** Sets the replica in {@code replicaDirectory} aside, unless it belongs to the incarnation of {@code node}. */
    static void claimDirectory(LogNodeConfig node, Path replicaDirectory) throws IOException {
        if (node.incarnation().isEmpty()) {
            return;
        }
        Path file = node.dataDirectory().resolve(FILE_NAME);
        byte[] expected = node.incarnation().getBytes(StandardCharsets.UTF_8);
        if (Files.notExists(file) || !Arrays.equals(expected, Files.readAllBytes(file))) {
            ReplicaFormatter.setReplicaAside(replicaDirectory);
            DurableFiles.publishPath(Files.write(file.resolveSibling(FILE_NAME + ".tmp"), expected), file);
        }
    }
}
