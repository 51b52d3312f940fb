package dev.untaint.launcher;

import dev.untaint.config.ClusterFile;
import dev.untaint.config.ConfigJson;
import dev.untaint.config.InvalidConfigException;
import dev.untaint.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * A cluster's directory that was copied or moved with its data, so that its cluster file still has the absolute paths
 * of {@code origin}.
 */
record Relocation(Path origin, Path directory) {
    /** Returns null unless {@code file} has the paths that were generated for another directory. */
    static @Nullable Relocation find(ClusterDirectory directory, ClusterFile file) {
        Path origin = file.adminTokenFile().resolveSibling("");
        boolean isRelocated = directory.hasSpec()
                && !Files.notExists(directory.path().resolve("data"))
                && file.nodes().getFirst().pidFile().startsWith(origin.resolve("run"))
                && !isSameFile(origin, directory.path());
        return isRelocated ? new Relocation(origin, directory.path()) : null;
    }

    String describeError() {
        return ("%s was copied or moved from %s, and its %s still names the files there;"
                        + " `untaint cluster up --dir %s` makes it use its own")
                .formatted(directory, origin, ClusterFile.FILE_NAME, directory);
    }

    boolean isCopy() {
        return ClusterDirectory.exists(origin);
    }

    /** Returns {@code file} with the new paths, and a copy with a new id. Throws if a copy would share its data. */
    ClusterFile relocatePaths(ClusterFile file) {
        List<NodeConfig> nodes = new ArrayList<>();
        for (NodeConfig node : file.nodes()) {
            Path dataDirectory = relocatePath(node.dataDirectory());
            if (isCopy()
                    && !node.dataDirectory().startsWith(directory)
                    && isSameFile(dataDirectory, node.dataDirectory())) {
                throw new InvalidConfigException(
                        ("%s is a copy of %s, and shares the data_directory %s of node %s with it;"
                                        + " give the node a copy below %s")
                                .formatted(directory, origin, dataDirectory, node.name(), directory));
            }
            ObjectNode members = ConfigJson.toObject(node)
                    .put("data_directory", dataDirectory.toString())
                    .put("pid_file", relocatePath(node.pidFile()).toString());
            nodes.add(ConfigJson.convert(members, NodeConfig.class));
        }
        return new ClusterFile(
                file.clusterId(),
                file.application(),
                file.applicationSettings(),
                file.settings(),
                relocatePath(file.adminTokenFile()),
                nodes,
                file.addedNodes(),
                file.hostZones(),
                file.restoredFrom(),
                isCopy() ? UUID.randomUUID().toString() : file.copyId());
    }

    private Path relocatePath(Path path) {
        return path.startsWith(origin) ? directory.resolve(origin.relativize(path)) : path;
    }

    private static boolean isSameFile(Path first, Path second) {
        try {
            return Files.isSameFile(first, second);
        } catch (NoSuchFileException _) {
            return false;
        } catch (IOException e) {
            throw new LaunchException("cannot compare " + first + " with " + second, e);
        }
    }
}
