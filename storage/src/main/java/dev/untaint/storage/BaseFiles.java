package dev.untaint.storage;

import dev.untaint.protocol.environment.CorruptHistoryException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * Moves the files of a {@link BaseStore} into a checkpoint, which has no subdirectories, and back. There each name
 * starts with the store's.
 */
final class BaseFiles {
    private BaseFiles() {}

    static List<Manifest.BaseFile> moveToCheckpoint(Path source, Path checkpointDirectory, String storeName)
            throws IOException {
        List<Manifest.BaseFile> files = new ArrayList<>();
        for (Path path : listFiles(source)) {
            files.add(describeFile(path));
            Files.move(path, checkpointDirectory.resolve(storeName + "-" + path.getFileName()));
        }
        Files.delete(source);
        return files;
    }

    /** RocksDB tolerates a damaged end of its metadata as a torn write, so that is verified here. */
    static void restore(Path checkpointDirectory, String storeName, List<Manifest.BaseFile> files, Path target)
            throws IOException {
        Files.createDirectory(target);
        for (Manifest.BaseFile file : files) {
            Path source = checkpointDirectory.resolve(storeName + "-" + file.name());
            Path path = target.resolve(file.name());
            if (isTableFile(path)) {
                Files.createLink(path, source);
            } else {
                Files.copy(source, path);
            }
            if (!describeFile(path).equals(file)) {
                throw new CorruptHistoryException(source + " does not have the size and checksum of " + file);
            }
        }
    }

    /** Deletes a directory of files, if it exists. */
    static void deleteDirectory(Path directory) throws IOException {
        if (Files.exists(directory)) {
            for (Path path : listFiles(directory)) {
                Files.delete(path);
            }
            Files.delete(directory);
        }
    }

    private static Manifest.BaseFile describeFile(Path path) throws IOException {
        byte[] content = isTableFile(path) ? new byte[0] : Files.readAllBytes(path);
        int checksum = BlockLayout.computeChecksum(content, 0, content.length);
        return new Manifest.BaseFile(path.getFileName().toString(), Files.size(path), checksum);
    }

    static void verifyTableFile(Path path) {
        try (Options options = BaseStoreOptions.create();
                SstFileReader reader = new SstFileReader(options)) {
            reader.open(path.toString());
            reader.verifyChecksum();
        } catch (RocksDBException error) {
            throw new CorruptHistoryException("cannot verify " + path + ": " + error.getMessage());
        }
    }

    static boolean isTableFile(Path path) {
        return path.toString().endsWith(".sst");
    }

    private static List<Path> listFiles(Path directory) throws IOException {
        try (Stream<Path> paths = Files.list(directory)) {
            return paths.sorted().toList();
        }
    }
}
