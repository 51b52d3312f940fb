package dev.untaint.replication;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves the files of another history into {@code set-aside/TIME} in a replica's directory. Nothing deletes them. */
final class SetAside {
    private static final Logger LOG = LoggerFactory.getLogger(SetAside.class);

    private SetAside() {}

    static void moveReplica(Path directory) throws IOException {
        moveFiles(directory, LineageFile.FILE_NAME, Quarantine.DIRECTORY_NAME, "log", "checkpoints");
    }

    static void moveFiles(Path directory, String... names) throws IOException {
        Path target = directory.resolve("set-aside").resolve(Long.toString(System.currentTimeMillis()));
        for (String name : names) {
            Path source = directory.resolve(name);
            if (!Files.notExists(source)) {
                LOG.warn("{} is not part of the group's present history; moving it to {}", source, target);
                DurableFiles.createDirectories(target);
                DurableFiles.publishPath(source, target.resolve(name));
                DurableFiles.syncPath(directory);
            }
        }
    }
}
