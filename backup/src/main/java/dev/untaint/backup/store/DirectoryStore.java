package dev.untaint.backup.store;

import dev.untaint.replication.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A backup in a directory, which only its owner can read. A crash may leave files that end with {@code .tmp}. */
final class DirectoryStore implements BackupStore {
    private static final FileAttribute<?> OWNER_ONLY =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------"));

    private final Path root;

    DirectoryStore(Path root) {
        this.root = root.toAbsolutePath();
    }

    @Override
    public String locateFile(String name) {
        return root.resolve(name).toString();
    }

    @Override
    public OptionalLong findSize(String name) throws IOException {
        try {
            return OptionalLong.of(Files.size(root.resolve(name)));
        } catch (NoSuchFileException _) {
            return OptionalLong.empty();
        } catch (IOException error) {
            throw describeError("read", name, error);
        }
    }

    @Override
    public byte @Nullable [] findContent(String name) throws IOException {
        try {
            return Files.readAllBytes(root.resolve(name));
        } catch (NoSuchFileException _) {
            return null;
        } catch (IOException error) {
            throw describeError("read", name, error);
        }
    }

    @Override
    public void createFile(String name, byte[] content) throws IOException {
        Path file = root.resolve(name);
        Path temporary = file.resolveSibling(UUID.randomUUID() + ".tmp");
        try {
            createDirectory(file.resolveSibling(""));
            try {
                DurableFiles.publishPath(Files.write(temporary, content, StandardOpenOption.CREATE_NEW), file);
            } finally {
                Files.deleteIfExists(temporary);
            }
        } catch (IOException error) {
            throw describeError("write", name, error);
        }
    }

    private synchronized void createDirectory(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            DurableFiles.createDirectories(Files.createDirectories(directory, OWNER_ONLY));
        }
    }

    @Override
    public List<String> listChildren(String directory) throws IOException {
        try (Stream<Path> children = Files.list(root.resolve(directory))) {
            return children.map(child -> String.valueOf(child.getFileName()))
                    .sorted()
                    .toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException | UncheckedIOException error) {
            throw describeError("list", directory, error);
        }
    }
}
