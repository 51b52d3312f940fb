package dev.untaint.server.replica;

import dev.untaint.core.group.GroupSnapshot;
import dev.untaint.core.group.PreparedRepair;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;

/**
 * Stores a {@link GroupSnapshot} in a checkpoint. A committed closure is large and never changes, so it has a file of
 * its own, which is written once into the working directory and then linked into every checkpoint.
 */
final class GroupSnapshotFiles {
    private static final String STATE_FILE = "group.state";

    /** The snapshot without its committed repairs, and their epochs. */
    private record Manifest(GroupSnapshot snapshot, List<Integer> closureEpochs) {}

    private final Path workingDirectory;

    GroupSnapshotFiles(Path workingDirectory) {
        this.workingDirectory = workingDirectory;
    }

    GroupSnapshot read(Path checkpointDirectory) throws IOException {
        Manifest manifest = SnapshotFiles.read(checkpointDirectory.resolve(STATE_FILE), Manifest.class);
        List<PreparedRepair> committed = new ArrayList<>();
        for (int epoch : manifest.closureEpochs) {
            Path file = Files.createLink(
                    getClosureFile(workingDirectory, epoch), getClosureFile(checkpointDirectory, epoch));
            committed.add(SnapshotFiles.read(file, PreparedRepair.class));
        }
        return manifest.snapshot.withCommitted(committed);
    }

    void write(Path checkpointDirectory, GroupSnapshot snapshot) throws IOException {
        List<Integer> epochs = new ArrayList<>();
        for (PreparedRepair repair : snapshot.committed()) {
            int epoch = repair.closure().epoch();
            Path file = getClosureFile(workingDirectory, epoch);
            if (!Files.exists(file)) {
                Path temporaryFile = workingDirectory.resolve("closure.tmp");
                SnapshotFiles.write(temporaryFile, PreparedRepair.class, repair);
                Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
            }
            Files.createLink(getClosureFile(checkpointDirectory, epoch), file);
            epochs.add(epoch);
        }
        SnapshotFiles.write(
                checkpointDirectory.resolve(STATE_FILE),
                Manifest.class,
                new Manifest(snapshot.withCommitted(List.of()), epochs));
        try (DirectoryStream<Path> files = Files.newDirectoryStream(workingDirectory, "*.closure")) {
            for (Path file : files) {
                if (!Files.exists(checkpointDirectory.resolve(file.getFileName()))) {
                    Files.delete(file);
                }
            }
        }
    }

    private static Path getClosureFile(Path directory, int epoch) {
        return directory.resolve("epoch-" + epoch + ".closure");
    }
}
