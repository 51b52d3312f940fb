package dev.untaint.runtime.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Moves and deletes the files of a closed database: all in {@code directory} but {@code receipt}. */
record DatabaseFiles(Path directory, Path receipt) {
    void deleteFiles() {
        listFiles().forEach(DatabaseFiles::deleteTree);
    }

    /** Moves the files to a new directory below the sibling {@code NAME.corrupted}. */
    void discardFiles() {
        try {
            Path target = Files.createTempDirectory(Files.createDirectories(getCorruptedDirectory()), "");
            for (Path file : listFiles()) {
                Files.move(file, target.resolve(file.getFileName()), StandardCopyOption.ATOMIC_MOVE);
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot move " + directory + " to " + getCorruptedDirectory() + ": " + e, e);
        }
    }

    void deleteDiscardedFiles() {
        deleteTree(getCorruptedDirectory());
    }

    private Path getCorruptedDirectory() {
        return directory.resolveSibling(directory.getFileName() + ".damaged");
    }

    private List<Path> listFiles() {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.filter(path -> !path.equals(receipt)).toList();
        } catch (NoSuchFileException _) {
            return List.of();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot list " + directory + ": " + e, e);
        }
    }

    static void deleteTree(Path root) {
        try (Stream<Path> paths = Files.walk(root)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.deleteIfExists(path);
            }
        } catch (NoSuchFileException _) {
            // The root is absent.
        } catch (IOException e) {
            throw new UncheckedIOException("cannot delete " + root + ": " + e, e);
        }
    }
}
