package dev.untaint.cli.incident;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** A directory that is deleted by {@link #close}, or else when the JVM shuts down, as after SIGTERM. Thread-safe. */
final class TemporaryDirectory implements AutoCloseable {
    private final Path path;

    TemporaryDirectory(String prefix) throws IOException {
        path = Files.createTempDirectory(prefix);
        Runtime.getRuntime().addShutdownHook(new Thread(this::close, "delete-" + path.getFileName()));
    }

    Path getPath() {
        return path;
    }

    /** Renames the directory first, so that threads which run during a shutdown cannot change its entries. */
    @Override
    public synchronized void close() {
        if (!Files.exists(path)) {
            return;
        }
        try (Stream<Path> paths = Files.walk(Files.move(path, Path.of(path + "-deleted")))) {
            for (Path entry : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(entry);
            }
        } catch (IOException error) {
            throw new UncheckedIOException("cannot delete the temporary directory " + path, error);
        }
    }
}
