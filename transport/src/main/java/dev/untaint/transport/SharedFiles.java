package dev.untaint.transport;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The shared memory files that one node creates, each named by a random id. Only their owner's user may open them.
 *
 * @param nodeName unique among the nodes of all clusters on the host
 */
record SharedFiles(String nodeName) {
    static final Path DIRECTORY = Path.of("/dev/shm");

    private static final Logger LOG = LoggerFactory.getLogger(SharedFiles.class);

    /** Creates a file of zeros. They are written, so a full file system fails here and not at a later memory access. */
    MemorySegment create(long fileId, int byteCount, Arena arena) throws IOException {
        var permissions = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
        try (FileChannel file = FileChannel.open(getPath(fileId), Set.of(CREATE_NEW, READ, WRITE), permissions)) {
            Channels.newOutputStream(file).write(new byte[byteCount]);
            return file.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, arena);
        } catch (IOException e) {
            delete(fileId);
            throw e;
        }
    }

    MemorySegment open(long fileId, int byteCount, Arena arena) throws IOException {
        Path path = getPath(fileId);
        try (FileChannel file = FileChannel.open(path, READ, WRITE, LinkOption.NOFOLLOW_LINKS)) {
            if (file.size() != byteCount) {
                throw new IOException(path + " has " + file.size() + " bytes, expected " + byteCount);
            }
            return file.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, arena);
        }
    }

    /** Existing mappings stay valid. */
    void delete(long fileId) {
        try {
            Files.deleteIfExists(getPath(fileId));
        } catch (IOException e) {
            LOG.debug("Cannot delete {}", getPath(fileId), e);
        }
    }

    /** Deletes the files that a killed process of this node has left. */
    void deleteAll() throws IOException {
        try (DirectoryStream<Path> paths = Files.newDirectoryStream(DIRECTORY, nodeName + "-*")) {
            for (Path path : paths) {
                Files.deleteIfExists(path);
            }
        }
    }

    private Path getPath(long fileId) {
        return DIRECTORY.resolve(nodeName + "-" + HexFormat.of().toHexDigits(fileId));
    }
}
