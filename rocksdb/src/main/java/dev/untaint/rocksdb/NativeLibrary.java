package dev.untaint.rocksdb;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;

/** Loads the native library of RocksDB. Thread-safe. */
public final class NativeLibrary {
    private NativeLibrary() {}

    /**
     * Loads the library from {@code java.library.path}, where processes share its pages, or else from a temporary copy
     * that is deleted at once. RocksDB itself would delete its copy only at a normal exit.
     */
    public static synchronized void load() {
        try {
            // First, because the temporary directory may be read-only or full.
            System.loadLibrary(Environment.getJniLibraryName("rocksdb"));
        } catch (UnsatisfiedLinkError _) {
            loadTemporaryCopy();
        }
        RocksDB.loadLibrary();
    }

    private static void loadTemporaryCopy() {
        try {
            Path directory = Files.createTempDirectory("untaint-rocksdb");
            try {
                NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
            } finally {
                deleteDirectory(directory);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot extract the native library of RocksDB", e);
        }
    }

    private static void deleteDirectory(Path directory) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.toList()) {
                Files.delete(file);
            }
        }
        Files.delete(directory);
    }
}
