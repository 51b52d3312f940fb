package dev.untaint.replication;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** Operations on a replica's directory. What they create or rename survives a power loss once they have returned. */
public final class DurableFiles {
    private DurableFiles() {}

    /** Fsyncs a file or a directory. */
    static void syncPath(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }

    /** Fsyncs {@code source} and renames it to {@code target} atomically. */
    public static void publishPath(Path source, Path target) throws IOException {
        syncPath(source);
        Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
        syncPath(getParent(target));
    }

    /** Creates {@code directory} and its missing ancestors. */
    static void createDirectories(Path directory) throws IOException {
        Deque<Path> missing = new ArrayDeque<>();
        for (Path path = directory; !Files.isDirectory(path); path = getParent(path)) {
            missing.push(path);
        }
        for (Path path : missing) {
            Files.createDirectories(path);
            syncPath(getParent(path));
        }
    }

    /** Creates {@code directory} if absent, and locks it until the result is closed. */
    static FileChannel lockDirectory(Path directory) throws IOException {
        createDirectories(directory);
        FileChannel channel =
                FileChannel.open(directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (channel.tryLock() == null) {
                throw new OverlappingFileLockException();
            }
            return channel;
        } catch (IOException | OverlappingFileLockException e) {
            channel.close();
            throw new IOException(directory + " is in use by another replica, or cannot be locked", e);
        }
    }

    /** Replaces {@code directory} with an empty one. */
    static Path recreateDirectory(Path directory) throws IOException {
        FileUtils.deleteFully(directory);
        createDirectories(directory);
        return directory;
    }

    /** Returns the children of {@code directory}, or none if it is absent. */
    static List<Path> listChildren(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            return List.of();
        }
        try (Stream<Path> children = Files.list(directory)) {
            return children.toList();
        }
    }

    static Path getParent(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().getParent());
    }
}
