package dev.untaint.replication;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** Operations on a replica's directory. What they create or rename survives a power loss once they have returned. */
public final class DurableFiles {
    /** Ends the name that a path has in the middle of {@link #rewriteName}. */
    static final String RENAME_SUFFIX = ".renamed";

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

    /**
     * Renames {@code path} away and back, and returns it without {@link #RENAME_SUFFIX}, with which a crash may have
     * left it. After a failed fsync of its directory, only such a change makes the next fsync store its name.
     */
    static Path rewriteName(Path path) throws IOException {
        String name = String.valueOf(path.getFileName()).replace(RENAME_SUFFIX, "");
        Path renamed = Files.move(path, path.resolveSibling(name + RENAME_SUFFIX), StandardCopyOption.ATOMIC_MOVE);
        return Files.move(renamed, path.resolveSibling(name), StandardCopyOption.ATOMIC_MOVE);
    }

    /**
     * Creates {@code directory} and its ancestors. Existing ones are fsynced too: their creator may have crashed. After
     * a failure the new ones are deleted, so that a retry does not rely on a second fsync.
     */
    public static void createDirectories(Path directory) throws IOException {
        List<Path> missing = Stream.iterate(directory.toAbsolutePath(), Files::notExists, DurableFiles::getParent)
                .toList();
        try {
            syncAncestors(Files.createDirectories(directory).toRealPath());
        } catch (IOException error) {
            for (Path path : missing) {
                Files.deleteIfExists(path);
            }
            throw error;
        }
    }

    private static void syncAncestors(Path created) throws IOException {
        Object device = Files.getAttribute(created, "unix:dev");
        for (Path parent = created.getParent();
                parent != null && Files.getAttribute(parent, "unix:dev").equals(device);
                parent = parent.getParent()) {
            try {
                syncPath(parent);
            } catch (AccessDeniedException _) {
                // A directory that the node may not read belongs to whoever installed the node.
                return;
            }
        }
    }

    /** Copies {@code source} to the absent {@code target}, whose own name is not durable. */
    public static void copyDirectory(Path source, Path target) throws IOException {
        List<Path> paths = findPaths(source, _ -> true);
        for (Path path : paths) {
            Files.copy(path, target.resolve(source.relativize(path)));
        }
        for (Path path : paths) {
            syncPath(target.resolve(source.relativize(path)));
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

    /** Replaces {@code directory} with an empty one, which is not durable. */
    static Path recreateDirectory(Path directory) throws IOException {
        FileUtils.deleteFully(directory);
        return Files.createDirectories(directory);
    }

    /** Returns the children of {@code directory}, or none if it is absent. An I/O error is no absence. */
    static List<Path> listChildren(Path directory) throws IOException {

        try (Stream<Path> children = Files.list(directory)) {
            return children.toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (UncheckedIOException e) {
            throw new IOException("cannot list " + directory, e);
        }
    }

    /** Returns the paths at or below {@code root} whose attributes satisfy {@code filter}, sorted. */
    static List<Path> findPaths(Path root, Predicate<BasicFileAttributes> filter) throws IOException {
        try (Stream<Path> paths = Files.find(root, Integer.MAX_VALUE, (_, attributes) -> filter.test(attributes))) {
            return paths.sorted().toList();
        }
    }

    static Path getParent(Path path) {
        return Objects.requireNonNull(path.toAbsolutePath().getParent());
    }
}
