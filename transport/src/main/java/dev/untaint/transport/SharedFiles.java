package dev.untaint.transport;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Files of shared memory, which only their creator's user may open. Thread-safe.
 *
 * <p>A file's id is its creator's process id, followed by 32 random bits.
 */
final class SharedFiles {
    static final Path DIRECTORY = Path.of("/dev/shm");

    private static final String PREFIX = "untaint-";
    private static final Pattern NAME = Pattern.compile(PREFIX + "\\p{XDigit}{16}");
    private static final Logger LOG = LoggerFactory.getLogger(SharedFiles.class);

    private SharedFiles() {}

    static long createFileId() {
        return ProcessHandle.current().pid() << Integer.SIZE
                | Integer.toUnsignedLong(ThreadLocalRandom.current().nextInt());
    }

    /** Creates a file of zeros. They are written, so a full file system fails here and not at a memory access. */
    static MemorySegment create(long fileId, int byteCount, Arena arena) throws IOException {
        var permissions = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
        try (FileChannel file = FileChannel.open(getPath(fileId), Set.of(CREATE_NEW, READ, WRITE), permissions)) {
            Channels.newOutputStream(file).write(new byte[byteCount]);
            return file.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, arena);
        } catch (IOException e) {
            delete(fileId);
            throw e;
        }
    }

    static MemorySegment open(long fileId, int byteCount, Arena arena) throws IOException {
        Path path = getPath(fileId);
        try (FileChannel file = FileChannel.open(path, READ, WRITE, LinkOption.NOFOLLOW_LINKS)) {
            if (file.size() != byteCount) {
                throw new IOException(path + " has " + file.size() + " bytes, expected " + byteCount);
            }
            return file.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, arena);
        }
    }

    /** Existing mappings stay valid. */
    static void delete(long fileId) {
        try {
            Files.deleteIfExists(getPath(fileId));
        } catch (IOException e) {
            LOG.debug("Cannot delete {}", getPath(fileId), e);
        }
    }

    /** Deletes the files that killed processes have left. */
    static void deleteOrphans() throws IOException {
        for (long fileId : listFileIds()) {
            if (ProcessHandle.of(getProcessId(fileId)).isEmpty()) {
                delete(fileId);
            }
        }
    }

    static long[] listFileIds() throws IOException {
        try (Stream<Path> paths = Files.list(DIRECTORY)) {
            return paths.map(path -> path.getFileName().toString())
                    .filter(NAME.asMatchPredicate())
                    .mapToLong(name -> HexFormat.fromHexDigitsToLong(name, PREFIX.length(), name.length()))
                    .toArray();
        }
    }

    static long getProcessId(long fileId) {
        return fileId >>> Integer.SIZE;
    }

    private static Path getPath(long fileId) {
        return DIRECTORY.resolve(PREFIX + HexFormat.of().toHexDigits(fileId));
    }
}
